package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A join to simulate. */
record Job(
        JoinType type,
        Condition condition,
        boolean nullsEqual,
        Tuning tuning,
        Both<Table> tables,
        Packing packing,
        boolean asOf) {
    /** A result row is its two ids in one number, with this for padding. */
    static final int PADDING = -1;

    Job(JoinType type, Condition condition, boolean nullsEqual, Tuning tuning, Both<Table> tables) {
        this(type, condition, nullsEqual, tuning, tables, Packing.NONE, false);
    }

    static long resultRow(int leftId, int rightId) {
        return (long) leftId << Integer.SIZE | Integer.toUnsignedLong(rightId);
    }

    Job packed(long minPairs) {
        return new Job(type, condition, nullsEqual, tuning, tables, new Packing(minPairs), asOf);
    }

    Job aggregated() {
        return new Job(type, condition, nullsEqual, tuning, tables, Packing.AGGREGATED, asOf);
    }

    Job lazy() {
        Tuning fixedOrder = new Tuning(
                tuning.cores(),
                tuning.taskMemoryBytes(),
                tuning.batchRows(),
                tuning.minTaskRows(),
                tuning.maxFanOut(),
                tuning.sampleStride(),
                tuning.maxBuckets(),
                true,
                tuning.workers(),
                tuning.maxTaskRows(),
                tuning.hostShuffle());
        return new Job(type, condition, nullsEqual, fixedOrder, tables, packing, asOf);
    }

    /** Returns the as-of join of the same tables, under a condition that has a band. */
    Job asOf(Condition banded) {
        return new Job(type, banded, nullsEqual, tuning, tables, packing, true);
    }

    JoinSpec spec() {
        return new JoinSpec(
                type,
                Both.of(side -> Row.COLUMN_TYPES),
                Both.of(side -> Row.key(nullsEqual)),
                asOf
                        ? new Band(
                                condition.band().bounds(),
                                true,
                                condition.ties(),
                                condition.band().rejects())
                        : condition.band(),
                condition.isFiltered(),
                tuning,
                packing,
                Row.HASH,
                new Both<>(Row.SOME_PAYLOADS, Map.of()));
    }

    Profile profile() {
        List<Profile> parts = new ArrayList<>();
        int tasks = tables.left().files().size() + tables.right().files().size();
        for (Side side : Side.values()) {
            for (List<Row> file : tables.on(side).files()) {
                KeySampler sampler = new KeySampler(side, Row.key(nullsEqual), Row.HASH, tuning.sampleStride())
                        .withBand(bandColumns(side), tuning.cores(), tasks);
                Table.batches(file, tuning.batchRows()).forEachRemaining(sampler::add);
                parts.add(sampler.profile());
            }
        }
        return Profile.merge(parts);
    }

    List<Integer> bandColumns(Side side) {
        return condition.band().bounds().stream()
                .map(bound -> bound.columns().on(side))
                .toList();
    }

    /** Returns the sorted result by SQL's definition, from a nested loop. */
    long[] trueResult() {
        LongStream.Builder result = LongStream.builder();
        List<Row> rightRows = tables.right().rows();
        Set<Row> matchedRight = new HashSet<>();
        for (Row left : tables.left().rows()) {
            List<Row> partners = nearestIfAsOf(rightRows.stream().filter(right -> match(left, right)))
                    .toList();
            matchedRight.addAll(partners);
            if (type != JoinType.SEMI && type != JoinType.ANTI) {
                partners.forEach(right -> result.add(resultRow(left.id(), right.id())));
            }
            if (partners.isEmpty() ? isOneOf(JoinType.LEFT, JoinType.FULL, JoinType.ANTI) : isOneOf(JoinType.SEMI)) {
                result.add(resultRow(left.id(), PADDING));
            }
        }
        rightRows.stream()
                .filter(right -> isOneOf(JoinType.RIGHT, JoinType.FULL) && !matchedRight.contains(right))
                .forEach(right -> result.add(resultRow(PADDING, right.id())));
        return result.build().sorted().toArray();
    }

    private Stream<Row> nearestIfAsOf(Stream<Row> partners) {
        if (!asOf) {
            return partners;
        }
        Band.Bound first = condition.band().bounds().get(0);
        Comparator<Row> byTime = Comparator.comparingLong(first.columns().right() == Row.TIME ? Row::time : Row::end);
        return partners
                .min((first.lesser() == Side.RIGHT ? byTime.reversed() : byTime).thenComparing(condition.byTies()))
                .stream();
    }

    private boolean match(Row left, Row right) {
        return Objects.equals(left.key(), right.key())
                && (nullsEqual || left.key() != null)
                && condition.holds(left, right);
    }

    private boolean isOneOf(JoinType... types) {
        return List.of(types).contains(type);
    }
}
