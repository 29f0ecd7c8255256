package io.evenjoin.storage.partitioned;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A stable counting sort by folder, which visits only the folders that occur: there may be far more folders than items. */
final class FolderSorter {
    /** All are zero between sorts. */
    private int[] counts = new int[1];

    /** Items {@code [from, to)} of an order by folder. */
    record Run(int folder, int from, int to) {
        int size() {
            return to - from;
        }
    }

    /** The indexes of some items, by folder. */
    @SuppressWarnings("ArrayRecordComponent")
    record Sorted(int[] items, List<Run> runs) {
        /** Returns the positions of a run's items, where those of all begin at {@code from}. */
        int[] pick(int[] positions, int from, Run run) {
            int[] picked = new int[run.size()];
            for (int i = 0; i < picked.length; i++) {
                picked[i] = positions[from + items[run.from() + i]];
            }
            return picked;
        }
    }

    Sorted sort(int[] folderOf, int count) {
        int[] occurring = new int[count];
        int folders = 0;
        for (int item = 0; item < count; item++) {
            int folder = folderOf[item];
            if (folder >= counts.length) {
                counts = Arrays.copyOf(counts, 2 * folder);
            }
            if (counts[folder]++ == 0) {
                occurring[folders++] = folder;
            }
        }
        List<Run> runs = new ArrayList<>(folders);
        for (int index = 0, from = 0; index < folders; index++) {
            int to = from + counts[occurring[index]];
            runs.add(new Run(occurring[index], from, to));
            counts[occurring[index]] = from;
            from = to;
        }
        int[] items = new int[count];
        for (int item = 0; item < count; item++) {
            items[counts[folderOf[item]]++] = item;
        }
        runs.forEach(run -> counts[run.folder()] = 0);
        return new Sorted(items, runs);
    }
}
