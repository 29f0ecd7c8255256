package io.evenjoin.reference.verify;

import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.util.HadoopInputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;

/**
 * What a Parquet file's footer says of its columns. The files of one table may differ in that.
 *
 * @param text tells apart more than {@code columns} do, whose equality ignores some annotations
 */
record FileShape(String text, List<Type> columns, LegacyCalendar calendar, boolean hasRows) {
    /** The shape of each file, in their order. */
    static Map<FileStatus, FileShape> ofAll(List<FileStatus> files, Configuration hadoop) throws IOException {
        Map<FileStatus, FileShape> shapes = new LinkedHashMap<>();
        Map<FileShape, FileShape> distinct = new ConcurrentHashMap<>();
        Concurrently.map(files, file -> Map.entry(file, distinct.computeIfAbsent(of(file, hadoop), shape -> shape)))
                .forEach(each -> shapes.put(each.getKey(), each.getValue()));
        return shapes;
    }

    private static FileShape of(FileStatus file, Configuration hadoop) {
        try (ParquetFileReader reader = ParquetFileReader.open(HadoopInputFile.fromStatus(file, hadoop))) {
            MessageType schema = reader.getFileMetaData().getSchema();
            return new FileShape(
                    schema.toString(),
                    schema.getFields(),
                    LegacyCalendar.of(reader.getFileMetaData().getKeyValueMetaData()),
                    reader.getRecordCount() > 0);
        } catch (IOException | RuntimeException unreadable) {
            // With a shape of its own, the file is read by DuckDB, which reports any error.
            return new FileShape(file.getPath().toString(), List.of(), LegacyCalendar.NONE, true);
        }
    }
}
