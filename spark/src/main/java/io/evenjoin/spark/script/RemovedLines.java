package io.evenjoin.spark.script;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The lines that an earlier run has done, and that the batch no longer has. If this run changes what one of them wrote or
 * read, its record must say so: the user may put it back, and it would then be skipped.
 */
record RemovedLines(Store store, Map<String, Footprint> byKey) {
    private static final String OVERTAKEN = ".overtaken";

    /** @param present the keys of the batch's lines */
    static RemovedLines in(Checkpoint checkpoint, Store store, Set<String> present) throws IOException {
        Map<String, Footprint> removed = new HashMap<>();
        for (String key : checkpoint.doneKeys()) {
            if (!present.contains(key)) {
                checkpoint.footprint(key).ifPresent(footprint -> removed.put(key, footprint));
            }
        }
        return new RemovedLines(store, removed);
    }

    /** Call it before the line with this key changes anything. */
    synchronized void noteChange(String key, Footprint change) throws IOException {
        for (Map.Entry<String, Footprint> line : byKey.entrySet()) {
            if (change.changesRowsOf(line.getValue())) {
                String marks = line.getKey() + OVERTAKEN;
                for (String folder : List.of(marks, marks + "/" + key)) {
                    if (!store.exists(folder)) {
                        store.makeFolder(folder);
                    }
                }
                store.force(marks);
                store.force("");
            }
        }
    }

    /** The keys of the lines that have made such changes while the batch lacked this one. */
    List<String> overtakersOf(String key) throws IOException {
        return store.list(key + OVERTAKEN).stream()
                .flatMap(List::stream)
                .map(Store.Entry::name)
                .toList();
    }
}
