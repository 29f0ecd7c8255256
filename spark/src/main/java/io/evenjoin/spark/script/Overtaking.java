package io.evenjoin.spark.script;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Records which lines have changed what a line that was done before them wrote or read. A later run may skip that line
 * only if they all still follow it.
 *
 * @param lines those of the batch, in their order
 * @param removed the lines that an earlier run has done and the batch no longer has, by their keys
 */
record Overtaking(Store store, List<LineRecord> lines, Map<String, Footprint> removed) {
    private static final String OVERTAKEN = ".overtaken";

    static Overtaking in(Checkpoint checkpoint, Store store, List<LineRecord> lines) throws IOException {
        List<String> present = lines.stream().map(LineRecord::key).toList();
        Map<String, Footprint> removed = new HashMap<>();
        for (String key : checkpoint.doneKeys()) {
            if (!present.contains(key)) {
                checkpoint.old().requireRemovable(key);
                checkpoint.footprint(key).ifPresent(footprint -> removed.put(key, footprint));
            }
        }
        return new Overtaking(store, lines, removed);
    }

    /** Call it before the line with this key changes anything. */
    synchronized void noteChange(String key, Footprint change) throws IOException {
        List<String> overtaken = overtakenBy(key, change);
        for (String other : overtaken) {
            String marks = other + OVERTAKEN;
            for (String folder : List.of(marks, marks + "/" + key)) {
                if (!store.exists(folder)) {
                    store.makeFolder(folder);
                }
            }
            store.force(marks);
        }
        if (!overtaken.isEmpty()) {
            store.force("");
        }
    }

    /** A later line of the batch is done only if the analysed plans have shown the two to be independent. */
    private List<String> overtakenBy(String key, Footprint change) throws IOException {
        List<String> keys = new ArrayList<>();
        for (LineRecord earlier :
                lines.stream().takeWhile(line -> !line.key().equals(key)).toList()) {
            if (earlier.writesRows() && change.changesRowsOf(earlier.footprint()) && earlier.isDone()) {
                keys.add(earlier.key());
            }
        }
        removed.keySet().stream()
                .filter(other -> change.changesRowsOf(removed.get(other)))
                .forEach(keys::add);
        return keys;
    }

    /** The keys of the lines that have made such changes since this one was done. */
    List<String> overtakersOf(String key) throws IOException {
        return store.list(key + OVERTAKEN).stream()
                .flatMap(List::stream)
                .map(Store.Entry::name)
                .toList();
    }
}
