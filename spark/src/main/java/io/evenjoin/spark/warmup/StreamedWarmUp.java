package io.evenjoin.spark.warmup;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.StoredPairs;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.LoadedSplit;
import io.evenjoin.core.stream.SharedTable;
import io.evenjoin.core.stream.StoredJoin;
import io.evenjoin.core.stream.StreamJoin;
import io.evenjoin.core.stream.StreamPlan;
import io.evenjoin.core.stream.TableBuilder;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Does for the streamed join what {@link WarmUp} does for the shuffled one. Its rows stay in memory, so it needs no
 * class of Hadoop or Parquet, and keeps the compiler busy while those are still being loaded.
 */
final class StreamedWarmUp implements TableBuilder.Helper {
    /** A table's loops are called once for a chunk or a part, so they need even smaller ones than a shuffle's. */
    private static final Tuning TUNING = new Tuning(2, 64 << 20, 64, 512, 64, 16);

    private static final int ROWS = 8192;
    private static final int PARTS = 64;
    private static final int ROUNDS = 6;
    private static final List<Integer> ALL_COLUMNS =
            IntStream.range(0, SyntheticTable.COLUMN_TYPES.size()).boxed().toList();

    private final JoinSpec spec;
    private final Both<List<Batch>> batches;

    private StreamedWarmUp(JoinSpec spec, Both<List<Batch>> batches) {
        this.spec = spec;
        this.batches = batches;
    }

    /** Returns the pairs of all the joins. */
    static long run() {
        Both<Batch> tables = Both.of(side -> SyntheticTable.rows(side, ROWS));
        Map<Integer, Dictionary> dictionaries = Map.of(
                SyntheticTable.LABEL,
                new Dictionary((BytesColumn) tables.right().column(SyntheticTable.LABEL), new int[] {0, 1, 2, 3, 4}));
        Both<List<Batch>> batches = tables.map(table -> cut(table, dictionaries));
        long pairs = 0;
        for (int round = 0; round < ROUNDS; round++) {
            for (Key key : SyntheticTable.KEYS) {
                pairs += new StreamedWarmUp(spec(key, round == 1, dictionaries), batches).join(round % 2 == 0);
            }
        }
        return pairs;
    }

    /** Each batch of the right side is a split. */
    @Override
    public Iterator<Batch> scan(int split) {
        return List.of(batches.right().get(split)).iterator();
    }

    @Override
    public boolean charge(long bytes) {
        return true;
    }

    @Override
    public void stopIfKilled() {}

    private long join(boolean copies) {
        StreamPlan plan =
                new StreamPlan(Side.RIGHT, PARTS, Long.MAX_VALUE, new Volume(copies ? 1 : 16, 1 << 20), new long[0], 1);
        TableBuilder builder = new TableBuilder(spec, plan, batches.right().size());
        List<LoadedSplit> splits = IntStream.range(0, batches.right().size())
                .mapToObj(split ->
                        builder.tryToLoad(split, plan.maxTableBytes(), this).orElseThrow())
                .toList();
        SharedTable table = builder.whole(splits, this);
        for (int split = 0; split < splits.size(); split++) {
            builder.rowsOf(splits, split, LoadedSplit.rowsOf(splits, split), this)
                    .forEachRemaining(padded -> {});
        }
        return copies ? joinStored(table) : joinDecoded(table);
    }

    private long joinDecoded(SharedTable table) {
        StreamJoin join = new StreamJoin(spec, null, table);
        int[] kept = new int[TUNING.batchRows()];
        for (Batch batch : batches.left()) {
            join.select(batch, spec.keys().left(), kept);
            join.join(batch, output -> {});
        }
        return join.pairs();
    }

    /** No row has a second partner, so only whole columns are read. */
    private long joinStored(SharedTable table) {
        StoredRows rows = new StoredRows(
                () -> ROWS, ALL_COLUMNS, (columns, wanted) -> batches.left().iterator());
        StoredJoin join = new StoredJoin(
                spec, null, Both.of(side -> ALL_COLUMNS), table, rows, pairs -> gatherPartners((StoredPairs) pairs));
        join.join(CopyPolicy.Mode.ALWAYS, 0);
        return join.counted().pairs();
    }

    private static void gatherPartners(StoredPairs pairs) {
        int[] ids = pairs.present().stream().map(row -> pairs.partnerOf()[row]).toArray();
        for (int done = 0; done < ids.length; ) {
            done += pairs.partners().gather(ids, done, ids.length, Long.MAX_VALUE);
        }
    }

    private static JoinSpec spec(Key key, boolean hasBand, Map<Integer, Dictionary> dictionaries) {
        Band band = new Band(List.of(new Band.Bound(Side.RIGHT, Both.of(side -> SyntheticTable.SERIAL), false)));
        return new JoinSpec(
                JoinType.FULL,
                Both.of(side -> SyntheticTable.COLUMN_TYPES),
                Both.of(side -> hasBand ? new Key(key.parts(), List.of(SyntheticTable.SERIAL)) : key),
                hasBand ? band : Band.NONE,
                false,
                TUNING,
                Packing.NONE,
                KeyHash.of(1),
                Both.of(side -> dictionaries));
    }

    private static List<Batch> cut(Batch table, Map<Integer, Dictionary> dictionaries) {
        int[] all = IntStream.range(0, ROWS).toArray();
        int size = TUNING.batchRows();
        return IntStream.range(0, ROWS / size)
                .mapToObj(batch -> {
                    BatchBuilder rows = new BatchBuilder(SyntheticTable.COLUMN_TYPES, dictionaries, size);
                    rows.gather(table, all, batch * size, (batch + 1) * size);
                    return rows.build();
                })
                .toList();
    }
}
