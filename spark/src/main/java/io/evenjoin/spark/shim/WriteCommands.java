package io.evenjoin.spark.shim;

import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand;
import org.apache.spark.sql.types.StructType;

/** Decisions of Spark's write commands that it keeps private. */
public final class WriteCommands {
    private WriteCommands() {}

    /** Whether the write replaces just the partitions that it has rows for. Throws if its option names no mode. */
    public static boolean overwritesDynamically(InsertIntoHadoopFsRelationCommand write) {
        return write.dynamicPartitionOverwrite();
    }

    /** A table of files may have nulls at any depth. */
    public static StructType asStored(StructType columns) {
        return columns.asNullable();
    }
}
