package io.evenjoin.core.aggregate;

import io.evenjoin.core.aggregate.AggregateInputs.Input;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.GroupByHash;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile.Chunk;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The hash table of a partial aggregate: its groups, with their row counts and accumulators so far. */
final class GroupStates {
    /** The memory of a group: its hash table cells at the lowest load factor, a hash, a row number and the count. */
    private static final int BYTES_PER_GROUP = 56;

    private final PartialAggregate aggregate;
    private final Both<BatchBuilder> gathered;
    private final GroupByHash groupByHash;
    private final List<Accumulator> accumulators;
    private long[] rows = new long[0];

    GroupStates(PartialAggregate aggregate, JoinSpec spec) {
        this.aggregate = aggregate;
        Both<List<ColumnType>> grouping = Both.of(side -> aggregate.groups().on(side).stream()
                .map(spec.columnTypes().on(side)::get)
                .toList());
        gathered = grouping.map(ofSide -> new BatchBuilder(ofSide, 0));
        groupByHash = new GroupByHash(
                Stream.concat(grouping.left().stream(), grouping.right().stream())
                        .toList(),
                spec.hash());
        accumulators = aggregate.calls().stream().map(Accumulator::new).toList();
    }

    void add(Input input) {
        int[] groups = groupByHash.groupIds(groupingColumns(input.rows()));
        if (rows.length < groupByHash.size()) {
            rows = Arrays.copyOf(rows, 2 * groupByHash.size());
        }
        for (int group : groups) {
            rows[group] = Math.addExact(rows[group], input.times());
        }
        for (Accumulator each : accumulators) {
            AggregateCall call = each.call();
            Side side = call.column().side();
            each.makeRoom(groupByHash.size());
            if (input.ofPartners().containsKey(call)) {
                each.addToEach(groups, input.ofPartners().get(call));
            } else if (!isPadding(input.rows().on(side))) {
                each.add(input.rows().on(side), groups, input.times());
            }
        }
    }

    /** Returns the rows of the join in all groups. */
    long rows() {
        return Arrays.stream(rows).sum();
    }

    long sizeBytes() {
        return groupByHash.keyBytes()
                + groupByHash.size() * (BYTES_PER_GROUP + (long) accumulators.size() * Accumulator.WORDS * Long.BYTES);
    }

    Batch build() {
        List<Column> columns = new ArrayList<>(groupByHash.keys().columns());
        columns.add(new LongColumn(rows, null));
        accumulators.forEach(accumulator -> columns.addAll(accumulator.columns(groupByHash.size())));
        return new Batch(groupByHash.size(), columns);
    }

    private Batch groupingColumns(Both<Chunk> pairs) {
        List<Column> columns = new ArrayList<>();
        for (Side side : Side.values()) {
            gather(pairs.on(side), aggregate.groups().on(side), gathered.on(side));
            columns.addAll(gathered.on(side).build().columns());
        }
        return new Batch(pairs.left().rows(), columns);
    }

    private static void gather(Chunk rows, List<Integer> columns, BatchBuilder target) {
        target.clear();
        if (isPadding(rows)) {
            target.appendNulls(rows.rows());
        } else {
            List<Column> wanted = columns.stream().map(rows.batch()::column).toList();
            target.gather(new Batch(rows.batch().rows(), wanted), rows.positions(), rows.from(), rows.to());
        }
    }

    private static boolean isPadding(Chunk rows) {
        return rows.positions()[rows.from()] == RowPairs.PADDING;
    }
}
