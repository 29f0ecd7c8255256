package io.evenjoin.storage.scan;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.Encoding;

/**
 * The programs whose column chunks may be copied into a result. Readers work around a writer's bugs by the name in the
 * footer, and a result has evenjoin's. So this lists only writers that need no such help, and says what of theirs is safe.
 */
enum KnownWriter {
    PARQUET_JAVA("parquet-mr version 1\\.[1-9]\\d\\."),
    ARROW("parquet-cpp-arrow version "),
    PARQUET_RS("parquet-rs version "),
    DUCKDB("DuckDB"),
    POLARS("Polars"),
    EVENJOIN("evenjoin version ");

    /** What every reader knows. BIT_PACKED is listed for levels that a column does not have. */
    private static final Set<Encoding> COMMON = EnumSet.of(
            Encoding.PLAIN, Encoding.PLAIN_DICTIONARY, Encoding.RLE_DICTIONARY, Encoding.RLE, Encoding.BIT_PACKED);

    /** Not DELTA_BINARY_PACKED: fastparquet misreads wide differences, which evenjoin once wrote too. */
    private static final Set<Encoding> OF_EVENJOIN =
            EnumSet.of(Encoding.DELTA_LENGTH_BYTE_ARRAY, Encoding.DELTA_BYTE_ARRAY);

    private final Pattern name;

    KnownWriter(String name) {
        this.name = Pattern.compile(name);
    }

    static Optional<KnownWriter> of(Footer footer) {
        return Stream.of(values())
                .filter(writer -> writer.name.matcher(footer.createdBy()).lookingAt())
                .findAny();
    }

    boolean hasSafeEncodings(ColumnMetaData chunk) {
        return chunk.getEncodings().stream()
                .allMatch(
                        encoding -> COMMON.contains(encoding) || (this == EVENJOIN && OF_EVENJOIN.contains(encoding)));
    }
}
