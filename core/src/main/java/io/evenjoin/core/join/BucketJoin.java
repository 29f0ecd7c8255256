package io.evenjoin.core.join;

import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.join.TileOutcome.Remainder;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.core.task.WorkUnit.Budget;
import io.evenjoin.core.task.WorkUnit.Deferral;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * Joins a bucket in parts that fit in the cache, and defers what would overload its worker. It decides before it emits
 * a part, so every key is either joined and padded here or deferred whole.
 *
 * <pre>
 *   frames --> parts, in KeyOrder --> hot keys are deferred --+-- within the budget --> pairs and padding
 *                                                             +-- over it: this part and all later ones are deferred
 * </pre>
 *
 * If a dry run has decided already, the rows of its {@link Deferral} are dropped first, and no budget applies.
 */
final class BucketJoin {
    private static final int MAX_SPLIT_DEPTH = 2;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final WorkUnit.Bucket bucket;
    private final TaskResources resources;
    private final TileEmitter emitter;
    private final boolean dry;
    private final GracePartitioner partitioner;
    private final List<KeyCount> deferred = new ArrayList<>();
    private Remainder remainder = Remainder.NONE;

    /** Null unless they are collected. */
    private final DeferredRows deferredRows;

    BucketJoin(
            JoinSpec spec,
            PairFilter filter,
            WorkUnit.Bucket bucket,
            TaskResources resources,
            TileEmitter emitter,
            boolean dry,
            DeferredRows deferredRows) {
        this.deferredRows = deferredRows;
        this.dry = dry;
        this.spec = spec;
        this.filter = filter;
        this.bucket = bucket;
        this.resources = resources;
        this.emitter = emitter;
        partitioner = new GracePartitioner(spec, resources);
    }

    OutputBatches join(Iterator<Frame> frames) {
        Fetch fetch = bucket.fetch();
        // A bucket that may not fit in memory is partitioned as its frames arrive, which saves a pass over the disk.
        // The order of its rows then depends on their arrival, so a join with a fixed order cannot do that.
        List<Both<SpillableBuffer>> parts = !spec.tuning().fixedOrder() && !fitsAsColumns(fetch)
                ? partitioner.receive(fetch, frames)
                : List.of(SpillableBuffer.receive(spec, fetch, frames, resources));
        parts.forEach(emitter::received);
        KeyOrder order = KeyOrder.of(fetch.round()).within(parts.size());
        return OutputBatches.ofEach(parts, part -> divide(withoutDeferral(part, order), order, 1))
                .thenRun(this::requireAllRowsJoined)
                .thenRun(this::leaveUndone)
                .thenRun(() -> List.of(Side.values()).forEach(resources.arrays()::releaseParts));
    }

    private Both<SpillableBuffer> withoutDeferral(Both<SpillableBuffer> buffers, KeyOrder order) {
        Deferral deferral = bucket.deferral();
        return deferral.exists()
                ? without(buffers, isAmong(deferral.keys()).or(hash -> order.rank(hash) >= deferral.fromRank()))
                : buffers;
    }

    private void leaveUndone() {
        Deferral deferral = bucket.deferral();
        if (!deferral.exists()) {
            emitter.leaveUndone(deferred, remainder);
            return;
        }
        for (Side side : Side.values()) {
            CountCheck.require(
                    deferral.rows().on(side) - emitter.rows(side).deferred,
                    side + " rows that a dry run deferred were joined");
        }
        emitter.leaveUndone(deferral.keys(), new Remainder(deferral.fromRank(), Volume.NONE));
    }

    private boolean fitsAsColumns(Fetch fetch) {
        return TaskResources.workingBytes(fetch.rows(), fetch.bytes()) <= resources.workingBytes();
    }

    private void requireAllRowsJoined() {
        for (Side side : Side.values()) {
            TileEmitter.RowCounter rows = emitter.rows(side);
            CountCheck.require(rows.received - rows.joined - rows.deferred, side + " rows of a bucket were in no part");
        }
    }

    private OutputBatches divide(Both<SpillableBuffer> buffers, KeyOrder order, int depth) {
        if (remainder.exists()) {
            return defer(buffers);
        }
        Optional<List<Both<SpillableBuffer>>> inMemory =
                new RadixPartitioner(spec, resources, order, buffers).partition();
        if (inMemory.isPresent() || depth > MAX_SPLIT_DEPTH) {
            return OutputBatches.ofEach(
                    inMemory.orElse(List.of(buffers)),
                    part -> remainder.exists() ? defer(part) : joinPart(part, order));
        }
        long bytes = workingBytes(buffers);
        List<Both<SpillableBuffer>> parts = partitioner.split(buffers, order);
        return OutputBatches.ofEach(parts, part -> {
            boolean mostlyOneKey = workingBytes(part) > 0.9 * bytes;
            return divide(part, order.within(parts.size()), mostlyOneKey ? MAX_SPLIT_DEPTH + 1 : depth + 1);
        });
    }

    private OutputBatches joinPart(Both<SpillableBuffer> buffers, KeyOrder order) {
        Budget budget = bucket.budget();
        BufferJoin join = new BufferJoin(spec, filter, buffers, resources);
        List<KeyCount> hot = new HotKeyDetector(spec, budget).in(join, buffers);
        deferred.addAll(hot);
        if (deferredRows != null && !hot.isEmpty()) {
            deferredRows.add(buffers, hot);
        }
        Both<SpillableBuffer> cold = hot.isEmpty() ? buffers : without(buffers, isAmong(hot));
        BufferJoin ofCold = hot.isEmpty() ? join : new BufferJoin(spec, filter, cold, resources);
        Volume room = budget.output().minus(emitter.emitted());
        Volume output = dry ? ofCold.estimate(budget.keyOutput()) : ofCold.estimateNear(room, budget.keyOutput());
        if (output.exceeds(room)) {
            remainder = new Remainder(partitioner.firstRank(cold, order), output);
        }
        if (remainder.exists()) {
            return defer(cold);
        }
        return dry ? emitter.countOnly(output, cold) : emitter.emit(ofCold, cold);
    }

    private OutputBatches defer(Both<SpillableBuffer> buffers) {
        for (Side side : Side.values()) {
            emitter.rows(side).deferred += buffers.on(side).rows();
            buffers.on(side).discard();
        }
        return OutputBatches.NONE;
    }

    private static LongPredicate isAmong(List<KeyCount> keys) {
        KeyIndex index = new KeyIndex(keys.stream().mapToLong(KeyCount::hash).toArray());
        return hash -> index.indexOf(hash) != KeyIndex.ABSENT;
    }

    /** Defers the keys with these hashes, and returns the remaining rows. */
    private Both<SpillableBuffer> without(Both<SpillableBuffer> buffers, LongPredicate hashes) {
        Both<SpillableBuffer> kept = partitioner.without(buffers, hashes);
        for (Side side : Side.values()) {
            emitter.rows(side).deferred +=
                    buffers.on(side).rows() - kept.on(side).rows();
        }
        return kept;
    }

    private static long workingBytes(Both<SpillableBuffer> buffers) {
        return buffers.left().workingBytes() + buffers.right().workingBytes();
    }

    /** Finds the keys of a bucket that are over its budget for one key: the hot keys that the profile missed. */
    private record HotKeyDetector(JoinSpec spec, Budget budget) {
        /**
         * The most keys that a bucket defers. If it has more, the other buckets probably have as many, and hashing has
         * already balanced them.
         */
        private static final int MAX_KEYS = 16;

        /**
         * Returns the hot keys. Their counts are exact if the rows fit in memory. If not, a few keys fill the buffers,
         * and a sample finds them.
         */
        List<KeyCount> in(BufferJoin join, Both<SpillableBuffer> buffers) {
            if (!spec.visitsPairs()
                    || budget.equals(Budget.UNLIMITED)
                    || buffers.left().rows() == 0
                    || buffers.right().rows() == 0) {
                return List.of();
            }
            List<KeyCount> hot = join.isWhole() ? counted(join) : sampled(buffers);
            return hot.stream()
                    .sorted(Comparator.comparingDouble(key -> -product(key.leftRows(), key.rightRows())))
                    .limit(MAX_KEYS)
                    .toList();
        }

        private List<KeyCount> counted(BufferJoin join) {
            KeyGroups groups = join.wholeGroups();
            OutputEstimator estimator = join.wholeEstimator();
            KeyGroups.Members left = groups.members().left();
            List<KeyCount> hot = new ArrayList<>();
            for (int group = 0; group < groups.count(); group++) {
                if (isHot(groups, group, estimator)) {
                    long hash = routingHash(join, left.positions()[left.starts()[group]]);
                    hot.add(new KeyCount(
                            hash, left.rows(group), groups.members().right().rows(group)));
                }
            }
            return hot;
        }

        private boolean isHot(KeyGroups groups, int group, OutputEstimator estimator) {
            return (spec.hasOpenFilter() && estimator.hasMoreCandidates(group, budget.keyPairs()))
                    || (estimator.mayExceed((double) groups.pairs(group), budget.keyOutput())
                            && estimator.of(group, budget.keyOutput()).exceeds(budget.keyOutput()));
        }

        private long routingHash(BufferJoin join, int leftRow) {
            BatchBuilder row = new BatchBuilder(spec.columnTypes().left(), 1);
            row.gather(join.wholeBatch(Side.LEFT), new int[] {leftRow}, 0, 1);
            long[] hash = new long[1];
            spec.hashKeys(Side.LEFT, row.build(), hash);
            return hash[0];
        }

        private List<KeyCount> sampled(Both<SpillableBuffer> buffers) {
            List<Profile> profiles = new ArrayList<>();
            for (Side side : Side.values()) {
                KeySampler sampler = new KeySampler(side, spec.keys().on(side), spec.hash(), 1);
                buffers.on(side).batches().forEachRemaining(sampler::add);
                profiles.add(sampler.profile());
            }
            double pairBytes = buffers.left().meanRowBytes() + buffers.right().meanRowBytes();
            double maxPairs =
                    Math.min(budget.keyOutput().rows(), budget.keyOutput().bytes() / pairBytes);
            return Profile.merge(profiles).keys().stream()
                    .filter(key -> (spec.band().exists()
                                    ? product(key.leftRows(), key.rightRows())
                                    : spec.pairs(key.leftRows(), key.rightRows()))
                            > maxPairs)
                    .toList();
        }

        private static double product(long leftRows, long rightRows) {
            return (double) leftRows * (double) rightRows;
        }
    }
}
