package io.evenjoin.spark.shim;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.sources.Filter;
import scala.collection.immutable.Seq;

/** What a file scan has worked out for its own reader, and keeps private. */
public final class FileScans {
    private FileScans() {}

    /** The size of the files that it has listed. A table's statistics may be missing or old. */
    public static long listedBytes(FileSourceScanExec scan) {
        return asJava(SinceSpark40.selectedFiles(scan)).stream()
                .flatMap(partition -> asJava(partition.files()).stream())
                .mapToLong(file -> file.getLen())
                .sum();
    }

    public static int listedFiles(FileSourceScanExec scan) {
        return asJava(SinceSpark40.selectedFiles(scan)).stream()
                .mapToInt(partition -> partition.files().size())
                .sum();
    }

    /** The filters that it gives to its reader, with the values of its subqueries. */
    public static Seq<Filter> pushedFilters(FileSourceScanExec scan) {
        return scan.pushedDownFilters().toList();
    }
}
