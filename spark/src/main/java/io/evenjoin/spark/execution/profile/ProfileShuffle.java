package io.evenjoin.spark.execution.profile;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.profile.KeySample;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.execution.lineage.IndeterminateShuffles;
import io.evenjoin.spark.execution.lineage.StaleShuffles;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.execution.side.SideCopy;
import io.evenjoin.spark.execution.side.SideCopy.Written;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.spark.shuffle.Exchange;
import io.evenjoin.spark.shuffle.Messages;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/**
 * Profiles the inputs in a map stage, for the two cases in which a quick look at the files' keys will not do.
 *
 * <ul>
 *   <li>A side that Spark computes may be costly, or have effects. The map stage keeps a copy of it, which all later
 *       stages read.
 *   <li>A lazy join has no second chance for a key that its profile misses, so the samples of all tasks are counted
 *       together.
 * </ul>
 *
 * <pre>
 *   profile: a map task for each partition of a side --+--> 8 partitions: the {@link SideCopy} -----------> route 1
 *                                                      +--> n partitions: its {@link KeySample} --> merge --> the profile
 * </pre>
 *
 * The copy must hold one computation of the side. While it is made, {@link StaleShuffles} shows whether a stage under it
 * has run again. Afterwards each reader compares its part with the first checksum. Either way the error is
 * {@code NOT_REPEATABLE}, and the next attempt makes a new copy.
 */
final class ProfileShuffle {
    /** Bounds what one task merges: half a million hashes, on average. */
    private static final int SAMPLES_PER_MERGE = 16;

    private final SparkContext spark;

    private final Both<JoinInput> inputs;
    private final Both<SideLayout> layouts;
    private final Tuning tuning;
    private final InputScan scan;
    private final int mappers;
    private final int merges;
    private final Shuffle shuffle;
    private final List<Merged> merged;

    /** What a map task tells a merge. */
    private record Sampled(KeySample keys, Written copy) implements Serializable {}

    /** The lists are empty in all parts but the first. */
    private record Merged(Profile profile, List<Long> rowsByTask, List<Written> copyByTask) implements Serializable {}

    /** Runs both stages. */
    ProfileShuffle(
            SparkContext spark, StageRunner runner, JoinSpec spec, Both<SideLayout> all, Both<JoinInput> inputs) {
        this.spark = spark;

        this.inputs = inputs;
        tuning = spec.tuning();
        Both<Boolean> copied = inputs.map(JoinInput::isComputed);
        layouts = Both.of(side -> copied.on(side) ? all.on(side) : all.on(side).keysAndBand());
        // A lazy join reads every row, because a reader that skips pages could skip all the rows of a key.
        scan = InputScan.of(spark, inputs, layouts, spec, spec.isLazy() ? Coverage.ALL : Coverage.SAMPLE);
        mappers = scan.partitions().getNumPartitions();
        merges = mappers / SAMPLES_PER_MERGE + 1;
        List<Long> knownRows = IntStream.range(0, mappers)
                .mapToObj(task -> scan.sampledRows(task).orElse(0L))
                .toList();
        Sampling sampling = new Sampling(spec, layouts, copied, knownRows, merges);
        IndeterminateShuffles under = new IndeterminateShuffles(scan.partitions());
        RDD<Frame> mapTasks = new MappedRdd<>(scan.partitions(), sampling).setName("profile");
        // This discards the stale shuffles that a loss has left during Spark's own stages, or during an earlier
        // attempt.
        StaleShuffles.newestUnder(mapTasks);
        shuffle = Exchange.of(runner)
                .write(Exchange.Kind.PROFILE, "profile", mapTasks, scan.costs(), SideCopy.partitions(mappers) + merges)
                .await();
        merged = runner.collect("profile", merging().setName("profile"), StageRunner.equalCosts(merges));
        if (StaleShuffles.discard(shuffle.dependency()) || under.haveLostOutput()) {
            remove();
            throw new EvenJoinException(
                    ErrorCode.NOT_REPEATABLE,
                    "A shuffle under a side was lost while the side was computed, and may have come out differently again.",
                    "Run the query again.");
        }
    }

    Profile profile() {
        return Profile.merge(merged.stream().map(Merged::profile).toList());
    }

    Both<List<Long>> rowsByTask() {
        return scan.bySide(merged.get(0).rowsByTask());
    }

    /** What each map task has copied, which is nothing for a side that is not computed. */
    List<Written> copies() {
        return merged.get(0).copyByTask();
    }

    /** Returns the inputs, with its copy in place of each that Spark computes. */
    Both<JoinInput> inputs() {
        return Both.of(side -> inputs.on(side).isComputed() ? copyOf(side) : inputs.on(side));
    }

    void remove() {
        shuffle.remove();
    }

    private SideCopy copyOf(Side side) {
        return new SideCopy(
                shuffle,
                side,
                layouts.on(side).scanned(),
                inputs.on(side).storedBytes(),
                scan.bySide(copies()).on(side),
                tuning);
    }

    private RDD<Merged> merging() {

        int mostKeys = FileProfile.mostKeys(spark) / merges;
        int first = SideCopy.partitions(mappers);
        return new MappedRdd<>(shuffle.partitions(first, first + merges), (part, context) -> {
            List<Sampled> tasks = new ArrayList<>();
            part.next().forEach(frame -> tasks.add((Sampled) Messages.valueOf(frame)));
            tasks.sort(Comparator.comparingInt(task -> task.keys().task()));
            List<Sampled> listed = context.partitionId() == 0 ? tasks : List.of();
            return List.of(new Merged(
                            KeySample.count(tasks.stream().map(Sampled::keys).toList(), mostKeys),
                            listed.stream().map(task -> task.keys().rows()).toList(),
                            listed.stream().map(Sampled::copy).toList()))
                    .iterator();
        });
    }

    /** The map task. */
    private record Sampling(
            JoinSpec spec, Both<SideLayout> layouts, Both<Boolean> copied, List<Long> knownRows, int merges)
            implements MappedRdd.Body<Rows, Frame> {
        @Override
        public Iterator<Frame> run(Iterator<Rows> input, TaskContext context) {
            Rows rows = input.next();
            Side side = rows.side();
            int task = context.partitionId();
            Key key = layouts.on(side).key();
            KeySampler sampler = new KeySampler(
                            side, key, spec.hash(), spec.tuning().sampleStride(), task)
                    .withBand(key.required(), spec.tuning().cores(), knownRows.size());
            SideCopy.Writer writer = new SideCopy.Writer(side, task, spec.tuning());
            Supplier<Iterator<Frame>> copy = () -> Iterators.flatMap(rows.batches(), batch -> {
                sampler.add(batch);
                if (!copied.on(side) || batch.rows() == 0) {
                    return Collections.emptyIterator();
                }
                Batch scanned = new Batch(
                        batch.rows(),
                        batch.columns().subList(0, layouts.on(side).scanned().size()));
                return List.of(writer.frameOf(scanned)).iterator();
            });
            Supplier<Iterator<Frame>> samples = () -> {
                KeySample sample = sampler.sample();
                Written written = writer.written(ExecutorState.self().name());
                List<KeySample> parts =
                        (knownRows.get(task) > 0 ? sample.scaledTo(knownRows.get(task)) : sample).split(merges);
                return IntStream.range(0, merges)
                        .mapToObj(part -> Messages.ofValue(
                                SideCopy.partitions(knownRows.size()) + part,
                                new Sampled(parts.get(part), written),
                                context))
                        .iterator();
            };
            return Iterators.flatMap(List.of(copy, samples).iterator(), Supplier::get);
        }
    }
}
