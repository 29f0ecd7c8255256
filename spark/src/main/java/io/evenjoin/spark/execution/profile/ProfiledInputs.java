package io.evenjoin.spark.execution.profile;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.round.WorkerLoads;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.ScanTasks;
import io.evenjoin.core.task.TaskCost;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.execution.side.JoinInput;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.execution.side.Measurement;
import io.evenjoin.spark.execution.side.Rows;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;

/**
 * The two inputs of a {@code JoinRun}, and what its profile has learnt of them: the sizes of their scan tasks, their
 * dictionaries, and the copy of a side that Spark computes.
 */
public final class ProfiledInputs implements AutoCloseable {
    /** Rows take about this many times more space in memory than in Parquet. */
    private static final double MEMORY_PER_STORED_BYTE = 2.5;

    private final SparkContext spark;
    private final StageRunner runner;
    private final JoinSpec spec;
    private final Operands operands;
    private final FutureTask<JoinSpec> withDictionaries = new FutureTask<>(this::chooseDictionaries);
    private Both<JoinInput> inputs;
    private final List<ProfileShuffle> profileShuffles = new ArrayList<>();
    private Both<List<Long>> rowsByScanTask = InputScan.NOT_COUNTED;

    interface ScanPass<T> extends Serializable {
        T over(Rows rows, SideLayout layout);
    }

    public ProfiledInputs(
            SparkContext spark, StageRunner runner, JoinSpec spec, Operands operands, Both<JoinInput> inputs) {
        this.spark = spark;
        this.runner = runner;
        this.spec = spec;
        this.operands = operands;
        this.inputs = inputs;
    }

    /** @param loads are charged for the copy of a computed side */
    public Profile profile(WorkerLoads loads) {
        boolean needsShuffle =
                spec.isLazy() || inputs.left().isComputed() || inputs.right().isComputed();
        boolean needsScale = ScaleSampling.isNeeded(operands.layouts());
        List<Measurement<?>> beside =
                measure(!needsShuffle && !needsScale && !spec.tuning().fixedOrder());
        if (needsScale) {
            if (inputs.left().isComputed() && inputs.right().isComputed()) {
                profileInShuffle(loads, operands.layouts().map(SideLayout::withoutBand));
            }
            ScaleSampling.run(runner, operands.layouts(), inputs, spec.tuning());
        }
        Profile profile = needsShuffle ? profileInShuffle(loads, operands.layouts()) : profileOfFiles(beside);
        for (Side side : Side.values()) {
            inputs.on(side).profiled(spec.tuning(), rowsByScanTask.on(side));
        }
        return profile;
    }

    /**
     * Measures the inputs, or returns their measurements if those can run beside the profile. They cannot if its tasks
     * must be those of the later scans: under a filter, whose rows it counts, or if every evaluation needs the same sample.
     */
    private List<Measurement<?>> measure(boolean mayShareStage) {
        List<Measurement<?>> measurements = new ArrayList<>();
        boolean shares = mayShareStage;
        for (Side side : Side.values()) {
            Optional<Measurement<?>> measurement = inputs.on(side).measure(spec.tuning());
            measurement.ifPresent(measurements::add);
            shares &= measurement.isEmpty() || !inputs.on(side).isFiltered();
        }
        if (shares) {
            return measurements;
        }
        Measurement.run(runner, Measurement.STAGE, measurements);
        return List.of();
    }

    private Profile profileInShuffle(WorkerLoads loads, Both<SideLayout> layouts) {
        ProfileShuffle shuffle = new ProfileShuffle(spark, runner, spec, layouts, inputs);
        profileShuffles.add(shuffle);
        inputs = shuffle.inputs();
        rowsByScanTask = shuffle.rowsByTask();
        shuffle.copies().forEach(copy -> loads.addScan(copy.worker(), copy.volume()));
        return shuffle.profile();
    }

    private Profile profileOfFiles(List<Measurement<?>> beside) {
        int stride = spec.tuning().sampleStride();
        int cores = spec.tuning().cores();
        KeyHash hash = spec.hash();
        Both<SideLayout> keys = operands.layouts().map(SideLayout::keysAndBand);
        InputScan scan = InputScan.sample(spark, inputs, keys, spec, Both.of(this::sampleTuning));
        int scanTasks = scan.partitions().getNumPartitions();
        DaemonThreads.named("evenjoin-dictionaries").newThread(withDictionaries).start();
        RDD<Profile> tasks = tasksOf(scan, keys, (rows, layout) -> {
            KeySampler sampler = new KeySampler(rows.side(), layout.key(), hash, stride)
                    .withBand(layout.key().required(), cores, scanTasks);
            rows.batches().forEachRemaining(sampler::add);
            return sampler.profile();
        });
        FileProfile sum = FileProfile.of(
                runner, scan, tasks, beside, mayGroup(scan) ? OptionalInt.of(cores) : OptionalInt.empty());
        rowsByScanTask = scan.bySide(sum.rowsByTask());
        return sum.profile();
    }

    /** Only our own reader's splits can follow one another in a task. Their groups depend on where the files are. */
    private boolean mayGroup(InputScan scan) {
        return !spec.tuning().fixedOrder()
                && !inputs.left().readsShuffle()
                && !inputs.right().readsShuffle()
                && scan.knownSizes().stream().allMatch(Optional::isPresent);
    }

    /** Under a filter, or without known sizes, the profile counts the rows of the later scans' tasks, and so keeps those. */
    private Tuning sampleTuning(Side side) {
        if (inputs.on(side).isFiltered()) {
            return spec.tuning();
        }
        return size(side)
                .flatMap(own -> size(side.other()).map(other -> ScanTasks.forSample(own, other, spec.tuning())))
                .orElse(spec.tuning());
    }

    private Optional<Volume> size(Side side) {
        return inputs.on(side)
                .sizesByPartition(spec.tuning())
                .map(sizes -> sizes.stream().reduce(Volume.NONE, Volume::plus));
    }

    /** Scans these columns of every row. */
    InputScan scan(Both<SideLayout> layouts) {
        return InputScan.of(spark, inputs, layouts, spec, Coverage.ALL);
    }

    /** The scan whose rows are routed. */
    public InputScan scanWithIds() {
        return InputScan.of(spark, inputs, operands.layouts(), withDictionaries(), Coverage.ALL);
    }

    public List<TaskCost> costs(InputScan scan) {
        Both<List<TaskCost>> scans = scan.bySide(scan.costs(rowsByScanTask));
        return Stream.of(Side.values())
                .flatMap(side -> inputs.on(side).isFiltered()
                        ? ScanTasks.byKeptBytes(scans.on(side), rowsByScanTask.on(side), spec.tuning()).stream()
                        : scans.on(side).stream())
                .toList();
    }

    static <T> RDD<T> tasksOf(InputScan scan, Both<SideLayout> layouts, ScanPass<T> pass) {
        return new MappedRdd<>(scan.partitions(), (partition, context) -> {
            Rows rows = partition.next();
            return List.of(pass.over(rows, layouts.on(rows.side()))).iterator();
        });
    }

    /** Chooses the dictionaries now, unless that has begun beside the profile. */
    public JoinSpec withDictionaries() {
        withDictionaries.run();
        try {
            return withDictionaries.get();
        } catch (ExecutionException failure) {
            return ExceptionUtils.rethrow(failure.getCause());
        } catch (InterruptedException interrupt) {
            throw JobFailures.interrupted(interrupt);
        }
    }

    private JoinSpec chooseDictionaries() {
        return spec.with(Both.of(side -> inputs.on(side)
                .dictionaries(operands.layouts().on(side).scanned(), spec.keys().on(side), spec.tuning())));
    }

    /** The inputs, with its copy in place of a side that Spark computes, once that has been profiled. */
    public Both<JoinInput> inputs() {
        return inputs;
    }

    public Planner planner(Profile profile) {
        return new Planner(spec, Both.of(side -> rowBytes(side, profile.rows().on(side))));
    }

    private double rowBytes(Side side, long rows) {
        double byTypes = operands.layouts().on(side).columns().stream()
                .mapToInt(column -> Math.max(Long.BYTES, column.dataType().defaultSize()))
                .sum();
        return Math.max(
                byTypes,
                rows == 0 ? 0 : MEMORY_PER_STORED_BYTE * inputs.on(side).storedBytes() / rows);
    }

    @Override
    public void close() {
        profileShuffles.forEach(ProfileShuffle::remove);
    }
}
