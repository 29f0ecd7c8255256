package io.evenjoin.spark.shim;

import org.apache.spark.sql.execution.FileSourceScanExec;

/** What a file scan has worked out for its own reader, and keeps private. */
public final class FileScans {
    private FileScans() {}

    /** The size of the files that it has listed. A table's statistics may be missing or old. */
    public static long listedBytes(FileSourceScanExec scan) {
        return scan.selectedPartitions().totalFileSize();
    }
}
