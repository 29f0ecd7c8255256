package io.evenjoin.spark.script;

import java.util.List;
import java.util.Map;

/**
 * A {@link Footprint} as JSON in a {@link Checkpoint}. The components' names are the file's, so none may be renamed or
 * removed; see docs/stored-formats.md.
 */
record StoredFootprint(List<String> reads, List<String> writes, Map<String, String> partition, boolean appends) {
    static StoredFootprint of(Footprint footprint) {
        return new StoredFootprint(footprint.reads(), footprint.writes(), footprint.partition(), footprint.appends());
    }

    Footprint live() {
        return new Footprint(reads, writes, partition, appends);
    }
}
