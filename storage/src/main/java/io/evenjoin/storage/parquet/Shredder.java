package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import java.io.Serializable;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.io.api.RecordConsumer;

/** Takes apart the values of a field that only the maker of the batches understands, such as a nested one. */
@FunctionalInterface
public interface Shredder extends Serializable {
    /** Returns what writes a column's value at a row, never a null, as a whole message with that one field. */
    ObjIntConsumer<Column> writingTo(RecordConsumer consumer);
}
