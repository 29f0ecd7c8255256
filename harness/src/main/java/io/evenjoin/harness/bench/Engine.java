package io.evenjoin.harness.bench;

import java.util.Locale;

/** The engines that a benchmark compares. Every engine reads the same files and writes zstd Parquet. */
enum Engine {
    EVENJOIN,
    /** The same join in SQL, over two views, submitted to a default Spark with our jar and our one setting. */
    EVENJOIN_SQL,
    /** evenjoin as it is in another checkout. */
    BASELINE,
    /** Spark with its default settings. */
    SPARK,
    SPARK_TUNED,
    /** Tuned Spark, with the hot keys known beforehand and salted by hand. */
    SPARK_SALTED,
    COMET,
    DUCKDB,
    SAIL,
    POLARS,
    DATAFUSION,
    CLICKHOUSE,
    /** No join: reads the input's bytes, then writes and forces as many bytes as the engine before it wrote. */
    FLOOR;

    /**
     * Whether it is another project's engine. A peer may leave its result in the page cache; the rest force it to disk.
     */
    boolean isPeer() {
        return this != EVENJOIN && this != EVENJOIN_SQL && this != BASELINE && this != FLOOR;
    }

    boolean isDefaultSpark() {
        return this == SPARK || this == EVENJOIN_SQL;
    }

    static Engine named(String label) {
        return valueOf(label.toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
