package io.evenjoin.harness.bench;

import java.util.LinkedHashMap;
import java.util.Map;

/** The best settings that we found for each peer on Spark. journal/peers.md says what else was tried. */
final class SparkSettings {
    private SparkSettings() {}

    static Map<String, String> of(Engine engine, int cores, long offHeapBytes) {
        Map<String, String> settings = new LinkedHashMap<>();
        settings.put("spark.ui.enabled", "false");
        settings.put("spark.driver.port", "7400");
        settings.put("spark.driver.blockManager.port", "7420");
        settings.put("spark.blockManager.port", "7440");
        settings.put("spark.port.maxRetries", "199");
        settings.put("spark.sql.parquet.compression.codec", "zstd");
        if (!engine.isDefaultSpark()) {
            tune(settings, cores);
        }
        if (engine == Engine.EVENJOIN_SQL) {
            settings.put("spark.sql.extensions", "io.evenjoin.spark.EvenJoinExtensions");
        }
        if (engine == Engine.SPARK_SALTED) {
            // Salted partitions are small in bytes and large in pairs, so they must not be merged by size.
            settings.put("spark.sql.adaptive.enabled", "false");
        }
        if (engine == Engine.COMET) {
            addComet(settings, cores, offHeapBytes);
        }
        return settings;
    }

    private static void tune(Map<String, String> settings, int cores) {
        settings.put("spark.sql.shuffle.partitions", String.valueOf(8 * cores));
        settings.put("spark.sql.join.preferSortMergeJoin", "false");
        settings.put("spark.sql.shuffledHashJoinFactor", "1");
        settings.put("spark.sql.adaptive.maxShuffledHashJoinLocalMapThreshold", "512m");
        settings.put("spark.sql.shuffle.orderIndependentChecksum.enabled", "false");
        settings.put("spark.sql.shuffle.orderIndependentChecksum.enableFullRetryOnMismatch", "false");
        settings.put("spark.hadoop.parquet.enable.dictionary", "false");
        settings.put("spark.sql.adaptive.forceOptimizeSkewedJoin", "true");
        settings.put("spark.sql.adaptive.skewJoin.skewedPartitionThresholdInBytes", "1m");
        settings.put("spark.sql.adaptive.advisoryPartitionSizeInBytes", "1m");
        // The generated code of a full outer join holds a key's whole product in memory.
        settings.put("spark.sql.codegen.join.fullOuterSortMergeJoin.enabled", "false");
        settings.put("spark.shuffle.file.buffer", "128k");
        settings.put("spark.shuffle.sort.bypassMergeThreshold", "512");
    }

    private static void addComet(Map<String, String> settings, int cores, long offHeapBytes) {
        settings.put("spark.sql.shuffle.partitions", String.valueOf(4 * cores));
        // Its native Parquet writer is experimental, and much faster.
        settings.put("spark.comet.write.parquet.enabled", "true");
        settings.put("spark.comet.operator.DataWritingCommandExec.allowIncompatible", "true");
        settings.put("spark.comet.operator.WriteFilesExec.allowIncompatible", "true");
        settings.put("spark.plugins", "org.apache.spark.CometPlugin");
        settings.put("spark.shuffle.manager", "org.apache.spark.sql.comet.execution.shuffle.CometShuffleManager");
        settings.put("spark.memory.offHeap.enabled", "true");
        settings.put("spark.memory.offHeap.size", String.valueOf(offHeapBytes));
    }
}
