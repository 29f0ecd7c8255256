package io.evenjoin.core.batch;

import java.util.ArrayList;
import java.util.List;

/**
 * Copies some rows of one batch after another into arrays that it reuses. Dictionary ids stay ids. All batches must
 * have the same types.
 */
public final class Gatherer {
    private final List<Column.Builder> builders = new ArrayList<>();
    private final List<int[]> ids = new ArrayList<>();

    /** Returns the rows at {@code positions[from .. to)}, as a batch that is valid until the next call. */
    public Batch gather(Batch source, int[] positions, int from, int to) {
        List<Column> columns = new ArrayList<>();
        for (Column column : source.columns()) {
            int index = columns.size();
            if (index == builders.size()) {
                builders.add(column instanceof LongColumn ? new LongColumn.Builder(0) : new BytesColumn.Builder(0));
                ids.add(new int[0]);
            }
            Column.Builder builder = builders.get(index);
            builder.clear();
            if (column instanceof DictionaryColumn encoded) {
                builder.gather(encoded.others(), positions, from, to);
                int[] gathered = gatherIds(index, encoded.ids(), positions, from, to);
                columns.add(new DictionaryColumn(encoded.dictionary(), gathered, (BytesColumn) builder.build()));
            } else {
                builder.gather(column, positions, from, to);
                columns.add(builder.build());
            }
        }
        return new Batch(to - from, columns);
    }

    private int[] gatherIds(int column, int[] source, int[] positions, int from, int to) {
        if (ids.get(column).length < to - from) {
            ids.set(column, new int[to - from]);
        }
        int[] target = ids.get(column);
        for (int i = from; i < to; i++) {
            target[i - from] = source[positions[i]];
        }
        return target;
    }
}
