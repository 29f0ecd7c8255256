package io.evenjoin.core.stream;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.task.TaskCost;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The rows of one split of a streamed join's table that are emitted without a partner. One task owns them. */
public record UnpairedTableRows(int split, RoaringBitmap ids, TaskCost cost) implements Serializable {
    /** The rounds decide on the rows that are routed. So those count as matched if that keeps them from being emitted here. */
    public static RoaringBitmap matchesForRouted(JoinType.Unpaired wanted, RoaringBitmap routed) {
        return wanted == JoinType.Unpaired.UNMATCHED ? routed : new RoaringBitmap();
    }

    /** @param matches the union of all mappers' {@link StreamJoin#tableMatches} */
    public static List<UnpairedTableRows> of(JoinType.Unpaired wanted, List<LoadedSplit> table, RoaringBitmap matches) {
        List<UnpairedTableRows> bySplit = new ArrayList<>();
        for (int split = 0; split < table.size(); split++) {
            RoaringBitmap ids = switch (wanted) {
                case NONE -> new RoaringBitmap();
                case MATCHED -> RoaringBitmap.and(LoadedSplit.rowsOf(table, split), matches);
                case UNMATCHED -> RoaringBitmap.andNot(LoadedSplit.rowsOf(table, split), matches);
            };
            if (!ids.isEmpty()) {
                Volume all = table.get(split).size();
                Volume output = all.times(ids.getCardinality() / all.rows());
                bySplit.add(
                        new UnpairedTableRows(split, ids, new TaskCost(0, output.rows(), output.bytes(), List.of())));
            }
        }
        return bySplit;
    }
}
