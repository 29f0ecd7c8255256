package io.evenjoin.storage.packed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The three tables of a packed result, as docs/packed.md specifies them.
 *
 * @param chunks for each side, that side's columns of the result and then {@link #PRODUCT}, which the writer takes from
 *     the only column of the other side
 */
public record PackedLayout(ResultLayout flat, Both<ResultLayout> chunks) implements Serializable {
    public static final String PRODUCT = "evenjoin_product";

    /** The DuckDB query that expands the packed result in the folder DIR. */
    public static final String DUCKDB_QUERY = """
            FROM read_parquet('DIR/_flat-*.packed', hive_partitioning = false)
            UNION ALL BY NAME
            SELECT * EXCLUDE (evenjoin_product)
            FROM read_parquet('DIR/_left-*.packed', hive_partitioning = false)
            JOIN read_parquet('DIR/_right-*.packed', hive_partitioning = false) USING (evenjoin_product)
            """;

    private static final byte[] NOTICE = """
            This folder holds a packed result of evenjoin, which a plain Parquet reader cannot read.
            This file is not Parquet, so that such a reader fails rather than find no rows.

            In Spark, with evenjoin's jar:
            spark.read.format("evenjoin").load("DIR")

            In DuckDB:
            """.concat(DUCKDB_QUERY).getBytes(UTF_8);

    public static FileKind chunksOf(Side side) {
        return side.of(FileKind.LEFT_CHUNKS, FileKind.RIGHT_CHUNKS);
    }

    public long writerMemoryBytes() {
        return flat.writerMemoryBytes()
                + chunks.left().writerMemoryBytes()
                + chunks.right().writerMemoryBytes();
    }

    /** Adds the notice file, and an empty file for each table that has none, so that readers find its columns. */
    public List<DataFile> complete(List<DataFile> written, Function<FileKind, FileSource> sources) {
        List<DataFile> files = new ArrayList<>(written);
        addIfMissing(files, FileKind.FLAT, flat, sources);
        for (Side side : Side.values()) {
            addIfMissing(files, chunksOf(side), chunks.on(side), sources);
        }
        files.add(writeNotice(sources.apply(FileKind.NOTICE)));
        return files;
    }

    private static void addIfMissing(
            List<DataFile> files, FileKind kind, ResultLayout layout, Function<FileKind, FileSource> sources) {
        if (files.stream().map(DataFile::name).noneMatch(kind::matches)) {
            files.add(ResultWriter.writeEmpty(layout, sources.apply(kind)));
        }
    }

    private static DataFile writeNotice(FileSource source) {
        try {
            NewFile file = source.create();
            try (OutputStream stream = file.stream()) {
                stream.write(NOTICE);
            }
            return new DataFile(file.name(), 0, NOTICE.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
