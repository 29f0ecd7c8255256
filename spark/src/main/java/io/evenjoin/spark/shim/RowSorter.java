package io.evenjoin.spark.shim;

import java.io.IOException;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.execution.RecordBinaryComparator;
import org.apache.spark.sql.execution.UnsafeExternalRowSorter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.collection.unsafe.sort.PrefixComparators;

/** Spark's spilling sorter of rows. Its page size and its radix sort are not public. */
public final class RowSorter {
    private RowSorter() {}

    /** Sorts by a prefix of 64 bits, which must decide the order. For use in a task. */
    public static UnsafeExternalRowSorter byPrefix(StructType schema, UnsafeExternalRowSorter.PrefixComputer prefix)
            throws IOException {
        return UnsafeExternalRowSorter.createWithRecordComparator(
                schema,
                RecordBinaryComparator::new,
                PrefixComparators.LONG,
                prefix,
                SparkEnv.get().memoryManager().pageSizeBytes(),
                /* canUseRadixSort= */ true);
    }
}
