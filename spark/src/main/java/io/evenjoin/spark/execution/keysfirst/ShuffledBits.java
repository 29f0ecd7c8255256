package io.evenjoin.spark.execution.keysfirst;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.filter.KeyFilter;
import io.evenjoin.core.filter.KeysFirstPlan;
import io.evenjoin.core.filter.PartnerBits;
import io.evenjoin.core.filter.PartnerBits.Answers;
import io.evenjoin.core.filter.PartnerTest;
import io.evenjoin.core.filter.Reach;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.TaskMemory;
import io.evenjoin.spark.shuffle.Exchange;
import io.evenjoin.spark.shuffle.Messages;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/**
 * A shuffle with a partition for each scan task, which has a bit for each entry that the task has listed. The stage
 * "partners" writes it. Each of its tasks reads one part of the entries twice: to build that part of both sides' filters,
 * and to look each entry up in the other side's. Its answers do not depend on the order in which frames arrive.
 */
final class ShuffledBits implements PartnerSource {
    private static final long serialVersionUID = 1;

    private final transient Shuffle entries;
    private final Shuffle bits;
    private final Tuning tuning;
    private final KeysFirstPlan plan;
    private final Both<Reach> reaches;
    private final long[] checksums;

    /** Runs both stages. */
    ShuffledBits(StageRunner runner, Tuning tuning, KeysFirstPlan plan, KeyListing listing) {
        this.tuning = tuning;
        this.plan = plan;
        entries = listing.shuffle();
        reaches = listing.reaches();
        checksums = listing.checksums();
        RDD<Frame> answers = new MappedRdd<>(
                entries.partitions(0, plan.parts()), (part, context) -> answer(part.next(), plan, context));
        bits = Exchange.of(runner)
                .write(
                        Exchange.Kind.PARTNERS,
                        "partners",
                        answers,
                        StageRunner.equalCosts(plan.parts()),
                        listing.tasks())
                .await();
    }

    @Override
    public PartnerTest testFor(Side side, int scanTask, TaskContext context) {
        List<List<Answers>> byPart = new ArrayList<>();
        if (plan.tested().on(side)) {
            IntStream.range(0, plan.parts()).forEach(part -> byPart.add(new ArrayList<>()));
            TaskMemory memory = TaskMemory.reserve(context, 0);
            long bytes = 0;
            Queue<Frame> frames = new PriorityQueue<>(Comparator.comparing(Frame::header, Frame.Header.STABLE_ORDER));
            bits.read(new Span(scanTask, 0, plan.parts()), context).forEachRemaining(frames::add);
            while (!frames.isEmpty()) {
                Frame frame = frames.remove();
                ByteBuffer content = Messages.contentOf(frame);
                bytes += content.remaining();
                byPart.get(frame.header().mapper()).add(new Answers(content.getInt(), BitSet.valueOf(content)));
            }
            memory.growTo(bytes);
        }
        return new PartnerTest(side, new PartnerBits(tuning, byPart, checksums[scanTask]), reaches);
    }

    @Override
    public List<Shuffle> shuffles() {
        return List.of(bits);
    }

    @Override
    public void remove() {
        entries.remove();
        bits.remove();
    }

    private static Iterator<Frame> answer(Iterable<Frame> part, KeysFirstPlan plan, TaskContext context) {
        Both<KeyFilter> filters = KeyListing.filtersOf(part, plan, context);
        return Iterators.flatMap(part.iterator(), chunk -> {
            Side side = chunk.header().side();
            if (!plan.tested().on(side)) {
                return Collections.emptyIterator();
            }
            int[] listed = KeyListing.entriesOf(chunk);
            byte[] found = filters.on(side.other()).lookUp(listed).toByteArray();

            return List.of(Messages.of(
                            side,
                            chunk.header().mapper(),
                            chunk.header().firstRow(),
                            Integer.BYTES + found.length,
                            payload -> payload.putInt(listed.length).put(found),
                            context))
                    .iterator();
        });
    }
}
