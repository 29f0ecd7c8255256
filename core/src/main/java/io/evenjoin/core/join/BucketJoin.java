package io.evenjoin.core.join;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.core.join.TileOutcome.Rest;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.plan.TilePlan.Budget;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.KeyOrder;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Joins a bucket in parts that fit in the cache, and passes on what would overload its worker. It decides before it emits a
 * part, so every key is either joined and padded here or not touched at all.
 *
 * <pre>
 *   blocks --&gt; parts, in {@link KeyOrder} --&gt; without the heavy keys --+-- within the budget --&gt; pairs and padding
 *                                                                      +-- else this part and all after it are passed on
 * </pre>
 */
final class BucketJoin {
    private static final int MAX_SPLIT_DEPTH = 2;

    private final JoinSpec spec;
    private final PairFilter filter;
    private final TilePlan.Bucket bucket;
    private final TaskResources workspace;
    private final Emitter emitter;
    private final GracePartitioner splitter;
    private final List<KeyCount> passedOn = new ArrayList<>();
    private Rest rest = Rest.NONE;

    BucketJoin(JoinSpec spec, PairFilter filter, TilePlan.Bucket bucket, TaskResources workspace, Emitter emitter) {
        this.spec = spec;
        this.filter = filter;
        this.bucket = bucket;
        this.workspace = workspace;
        this.emitter = emitter;
        splitter = new GracePartitioner(spec, workspace);
    }

    OutputBatches join(Iterator<Frame> blocks) {
        Fetch fetch = bucket.fetch();
        List<Both<SpillableBuffer>> parts =
                TaskResources.workingBytes(fetch.rows(), fetch.bytes()) > workspace.workingBytes()
                        ? splitter.receive(fetch, blocks)
                        : List.of(SpillableBuffer.receive(spec, fetch, blocks, workspace));
        parts.forEach(emitter::received);
        KeyOrder order = KeyOrder.of(fetch.round()).within(parts.size());
        return OutputBatches.ofEach(
                        parts, part -> divide(without(part, bucket.passedOn(), bucket.joinedBelow()), order, 1))
                .thenRun(this::requireAllRowsJoined)
                .thenRun(() -> emitter.leave(passedOn, rest));
    }

    private void requireAllRowsJoined() {
        for (Side side : Side.values()) {
            Emitter.RowCounter rows = emitter.rows(side);
            CountCheck.require(rows.received - rows.joined - rows.passedOn, side + " rows of a bucket were in no part");
        }
    }

    private OutputBatches divide(Both<SpillableBuffer> spools, KeyOrder order, int depth) {
        if (rest.exists()) {
            return passOn(spools);
        }
        long bytes = workingBytes(spools);
        if (bytes > workspace.workingBytes() && depth <= MAX_SPLIT_DEPTH) {
            List<Both<SpillableBuffer>> parts = splitter.split(spools, order);
            return OutputBatches.ofEach(parts, part -> {
                boolean mostlyOneKey = workingBytes(part) > 0.9 * bytes;
                return divide(part, order.within(parts.size()), mostlyOneKey ? MAX_SPLIT_DEPTH + 1 : depth + 1);
            });
        }
        List<Both<SpillableBuffer>> parts = bytes > workspace.workingBytes()
                ? List.of(spools)
                : new RadixPartitioner(spec, workspace, order).cluster(spools);
        return OutputBatches.ofEach(parts, part -> rest.exists() ? passOn(part) : joinPart(part, order));
    }

    private OutputBatches joinPart(Both<SpillableBuffer> spools, KeyOrder order) {
        Budget budget = bucket.budget();
        BufferJoin join = new BufferJoin(spec, filter, spools, workspace);
        List<KeyCount> heavy = new HeavyKeys(spec, budget).in(join, spools);
        passedOn.addAll(heavy);
        Both<SpillableBuffer> light =
                without(spools, heavy.stream().map(KeyCount::hash).toList(), KeyOrder.END);
        BufferJoin ofLight = heavy.isEmpty() ? join : new BufferJoin(spec, filter, light, workspace);
        Volume room = budget.output().minus(emitter.emitted());
        ofLight.outputAbove(room, budget.keyOutput())
                .ifPresent(output -> rest = new Rest(splitter.firstPlace(light, order), output));
        return rest.exists() ? passOn(light) : emitter.emit(ofLight, light);
    }

    private OutputBatches passOn(Both<SpillableBuffer> spools) {
        for (Side side : Side.values()) {
            emitter.rows(side).passedOn += spools.on(side).rows();
            spools.on(side).discard();
        }
        return OutputBatches.NONE;
    }

    /** Passes on these keys, and all from this place on. */
    private Both<SpillableBuffer> without(Both<SpillableBuffer> spools, List<Long> hashes, long fromPlace) {
        if (hashes.isEmpty() && fromPlace == KeyOrder.END) {
            return spools;
        }
        KeyIndex keys = new KeyIndex(hashes.stream().mapToLong(Long::longValue).toArray());
        KeyOrder order = KeyOrder.of(bucket.fetch().round());
        Both<SpillableBuffer> kept = splitter.without(
                spools, hash -> keys.indexOf(hash) != KeyIndex.ABSENT || order.place(hash) >= fromPlace);
        for (Side side : Side.values()) {
            emitter.rows(side).passedOn +=
                    spools.on(side).rows() - kept.on(side).rows();
        }
        return kept;
    }

    private static long workingBytes(Both<SpillableBuffer> spools) {
        return spools.left().workingBytes() + spools.right().workingBytes();
    }
}
