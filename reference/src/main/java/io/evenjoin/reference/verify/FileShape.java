package io.evenjoin.reference.verify;

import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;

/** What a Parquet file's footer says of its columns. The files of one table may differ in that. */
record FileShape(String schema, boolean hasRows) {
    /** The shape of each file, in the table's order. */
    static Map<FileStatus, FileShape> ofAll(TableFiles table, Configuration hadoop) throws IOException {
        Map<FileStatus, FileShape> shapes = new LinkedHashMap<>();
        Map<FileShape, FileShape> distinct = new ConcurrentHashMap<>();
        Concurrently.map(
                        table.files(),
                        file -> Map.entry(file, distinct.computeIfAbsent(of(file, hadoop), shape -> shape)))
                .forEach(each -> shapes.put(each.getKey(), each.getValue()));
        return shapes;
    }

    private static FileShape of(FileStatus file, Configuration hadoop) {
        try (ParquetFileReader reader = ParquetFileReader.open(HadoopInputFile.fromStatus(file, hadoop))) {
            return new FileShape(reader.getFileMetaData().getSchema().toString(), reader.getRecordCount() > 0);
        } catch (IOException | RuntimeException unreadable) {
            // With a shape of its own, the file is read by DuckDB, which reports any error.
            return new FileShape(file.getPath().toString(), true);
        }
    }
}
