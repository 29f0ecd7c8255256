package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import java.io.Serializable;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.io.api.RecordConsumer;

/**
 * Shreds a field whose encoding in a column only its producer knows, such as a nested field, into Parquet's columns.
 */
@FunctionalInterface
public interface Shredder extends Serializable {
    /** Takes the entries of one leaf column, each with its repetition level. */
    interface Leaf {
        ColumnDescriptor descriptor();

        /** Adds a number's bits, sign-extended. */
        void addNumber(int repetition, long bits);

        void addBytes(int repetition, byte[] bytes, int from, int length);

        void addNull(int repetition, int definition);
    }

    /**
     * Returns a function that writes a column's non-null value at a row. It either gives the consumer a whole message
     * with that one field, or works out the levels itself and adds to the leaves, which is several times faster.
     */
    ObjIntConsumer<Column> writingTo(RecordConsumer consumer, List<? extends Leaf> leaves);
}
