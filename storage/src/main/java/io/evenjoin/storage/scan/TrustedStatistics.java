package io.evenjoin.storage.scan;

import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Which of a file's statistics may skip a row, by its writer and version. Most writers have stored false bounds or null
 * counts at some time, and nothing in a file shows that. journal/whose-statistics.md has the evidence for this list.
 */
public enum TrustedStatistics {
    /** Page indexes and Bloom filters too. Version 0.3 of evenjoin passed on the statistics of the chunks that it copied. */
    ALL("parquet-mr version 1\\.[1-9]\\d\\.|evenjoin version (?!0\\.[0-3]\\.)"),

    /** Before version 12, Arrow left out some values of a categorical. It still miscounts the nulls of nested leaves. */
    FLAT_COLUMNS("parquet-cpp-arrow version (1[2-9]|[2-9]\\d)\\."),

    /** These have misordered decimals and unsigned numbers. A DuckDB that names no version may miscount nulls. */
    SIGNED_INTEGERS("DuckDB version v[1-9]|parquet-rs version [5-9]\\d\\."),

    /** Every other writer. That includes fastparquet, and Polars, whose footers long had no version. */
    NONE("");

    private static final Set<ConvertedType> SIGNED = EnumSet.of(
            ConvertedType.INT_8,
            ConvertedType.INT_16,
            ConvertedType.INT_32,
            ConvertedType.INT_64,
            ConvertedType.DATE,
            ConvertedType.TIMESTAMP_MILLIS,
            ConvertedType.TIMESTAMP_MICROS,
            ConvertedType.DECIMAL);

    private final Pattern writers;

    TrustedStatistics(String writers) {
        this.writers = Pattern.compile(writers);
    }

    public static TrustedStatistics of(Footer footer) {
        // parquet-java's rewriter puts its own name over the statistics of other writers, and sets this property.
        if (footer.property("original.created.by").isPresent()) {
            return NONE;
        }
        return Stream.of(values())
                .filter(trust -> trust.writers.matcher(footer.createdBy()).lookingAt())
                .findFirst()
                .orElseThrow();
    }

    /** Whether that chunk's bounds and null count are true, though the bounds may leave NaN out. */
    boolean include(SchemaElement column, ColumnMetaData chunk) {
        boolean isFlat = chunk.getPath_in_schemaSize() == 1;
        return switch (this) {
            case ALL -> true;
            case FLAT_COLUMNS -> isFlat;
            case SIGNED_INTEGERS -> isFlat && isSignedInteger(column);
            case NONE -> false;
        };
    }

    /** That includes the dates, times and decimals that are stored as such. */
    static boolean isSignedInteger(SchemaElement column) {
        return (column.getType() == Type.INT32 || column.getType() == Type.INT64)
                && (!column.isSetConverted_type() || SIGNED.contains(column.getConverted_type()));
    }
}
