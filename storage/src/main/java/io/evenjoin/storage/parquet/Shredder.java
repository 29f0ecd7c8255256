package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import java.io.Serializable;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.io.api.RecordConsumer;

/**
 * Shreds a field whose encoding in a column only its producer knows, such as a nested field, into Parquet's columns.
 */
@FunctionalInterface
public interface Shredder extends Serializable {
    /** Returns a function that writes a column's non-null value at a row, as a whole message with that one field. */
    ObjIntConsumer<Column> writingTo(RecordConsumer consumer);
}
