package io.evenjoin.spark.warmup;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.TaskResources;
import io.evenjoin.core.join.TileJoin;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.KeySampler;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.round.Rounds;
import io.evenjoin.core.round.RowAccounting;
import io.evenjoin.core.round.Stages;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.Mapper;
import io.evenjoin.core.shuffle.Routes;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultWriter;
import io.evenjoin.storage.scan.DictionarySampler;
import io.evenjoin.storage.scan.InputFile;
import io.evenjoin.storage.scan.RowRange;
import io.evenjoin.storage.scan.ScanColumn;
import io.evenjoin.storage.scan.SplitReader;
import io.evenjoin.storage.store.DaemonThreads;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;

/**
 * Joins two small synthetic tables on one thread, from Parquet to Parquet that is thrown away, so that the JVM compiles
 * the engine while its cores are idle. Otherwise every task begins in the interpreter, and then in profiling code whose
 * counters all cores contend for, while the compiler waits for a core. It affects speed only.
 */
public final class WarmUp implements Stages {
    /** Small batches make for many calls, and the compiler picks methods by their number of calls. */
    private static final Tuning TUNING = new Tuning(2, 64 << 20, 512, 512, 64, 16);

    private static final String WORKER = "warm-up";
    private static final int JOINS = 6;
    private static final int PROFILE_REPEATS = 8;

    /** With fewer cores, the warm-up would slow Spark's own start. */
    private static final int MIN_CORES = 4;

    /** With fewer, a join that is shuffled would lose about what a streamed one gains. See journal/cold-kernels.md. */
    private static final int MIN_CORES_FOR_STREAMED = 16;

    private static final AtomicBoolean BEGUN = new AtomicBoolean();

    private final Both<InputFile> tables;
    private final JoinSpec spec;
    private final Configuration hadoop;
    private final List<Frame> shuffle = new ArrayList<>();

    private WarmUp(Both<InputFile> tables, Key key, Map<Integer, Dictionary> dictionaries, Configuration hadoop) {
        this.tables = tables;
        this.spec = new JoinSpec(
                JoinType.FULL,
                Both.of(side -> SyntheticTable.COLUMN_TYPES),
                Both.of(side -> key),
                Band.NONE,
                false,
                TUNING,
                Packing.NONE,
                KeyHash.of(1),
                Both.of(side -> dictionaries));
        this.hadoop = hadoop;
    }

    /**
     * Starts the warm-up in the background, in a process that will run tasks itself. Only the first call does anything.
     */
    public static void begin() {
        int cores = Runtime.getRuntime().availableProcessors();
        if (cores >= MIN_CORES && !BEGUN.getAndSet(true)) {
            start(() -> run(JOINS));
            if (cores >= MIN_CORES_FOR_STREAMED) {
                start(StreamedWarmUp::run);
            }
        }
    }

    private static void start(Callable<Long> joins) {
        DaemonThreads.named("evenjoin-warm-up")
                .newThread(new FutureTask<>(joins))
                .start();
    }

    /** Returns the rows of all the joins' results. */
    public static long run(int joins) throws IOException {
        Both<InputFile> tables = new Both<>(write(Side.LEFT), write(Side.RIGHT));
        Configuration hadoop = new Configuration(false);
        List<ScanColumn> label = List.of(SyntheticTable.COLUMNS.get(SyntheticTable.LABEL));
        Map<Integer, Dictionary> dictionaries = DictionarySampler.choose(
                        DictionarySampler.pages(tables.left(), label, hadoop).get(0), Long.MAX_VALUE)
                .map(dictionary -> Map.of(SyntheticTable.LABEL, dictionary))
                .orElse(Map.of());
        long rows = 0;
        for (int join = 0; join < joins; join++) {
            Key key = SyntheticTable.KEYS.get(join % SyntheticTable.KEYS.size());
            rows += new WarmUp(tables, key, join % 2 == 0 ? dictionaries : Map.of(), hadoop).join();
        }
        return rows;
    }

    @Override
    public ShuffleCounts routeInput(Routes routes) {
        ShuffleCounts counts = new ShuffleCounts(routes, Side.values().length);
        for (Side side : Side.values()) {
            try (SplitReader rows = scan(side)) {
                Mapper mapper =
                        new Mapper(spec, routes, side.ordinal(), new Mapper.Input(side, rows, (batch, row) -> ""));
                mapper.forEachRemaining(frame -> shuffle.add(frame.alone()));
                counts.add(WORKER, Mapper.report(side.ordinal(), List.of(mapper)));
            }
        }
        return counts;
    }

    @Override
    public ShuffleCounts routeAgain(Routes routes, List<Source> sources) {
        throw new IllegalStateException("The synthetic tables need one round only");
    }

    @Override
    public List<Finished> join(String stage, List<Task> tasks) {
        try (ResultWriter writer = new ResultWriter(
                SyntheticTable.layout(Side.values()), () -> new NewFile("", OutputStream.nullOutputStream()))) {
            List<Finished> finished = tasks.stream()
                    .map(task -> new Finished(
                            WORKER,
                            task.units().stream()
                                    .map(unit -> join(unit, writer))
                                    .toList()))
                    .toList();
            writer.finish();
            return finished;
        }
    }

    private long join() {
        RowAccounting accounting = new RowAccounting(spec);
        Profile profile = Profile.merge(List.of(profile(Side.LEFT), profile(Side.RIGHT)));
        Rounds.run(new Planner(spec, Both.of(side -> 64.0)), profile, this, accounting);
        return accounting.counts().result().longValueExact();
    }

    private Profile profile(Side side) {
        KeySampler sampler = new KeySampler(side, spec.keys().on(side), spec.hash(), TUNING.sampleStride());
        // The profile is a job's first stage, and has no time to compile its own loops.
        KeySampler ofManyRows = new KeySampler(side, spec.keys().on(side), spec.hash(), 1);
        try (SplitReader rows = scan(side)) {
            rows.forEachRemaining(batch -> {
                sampler.add(batch);
                IntStream.range(0, PROFILE_REPEATS).forEach(repeat -> ofManyRows.add(batch));
            });
        }
        ofManyRows.profile();
        return sampler.profile();
    }

    private TileOutcome join(WorkUnit unit, ResultWriter writer) {
        Iterator<Frame> frames = unit.fetch().spans().stream()
                .flatMap(span -> shuffle.stream()
                        .filter(frame -> frame.header().partition() == span.partition()
                                && frame.header().mapper() >= span.fromMapper()
                                && frame.header().mapper() < span.toMapper()))
                .iterator();
        try (TaskResources resources = new TaskResources(TUNING.taskMemoryBytes(), null, () -> {})) {
            TileJoin join = new TileJoin(spec, null, unit, resources);
            OutputBatches outputs = join.join(frames);
            for (OutputBatch output = outputs.next(); output != null; output = outputs.next()) {
                writer.accept(output);
            }
            return join.outcome();
        }
    }

    private SplitReader scan(Side side) {
        RowRange whole = new RowRange(tables.on(side), SyntheticTable.ROWS, 0, SyntheticTable.ROWS);
        return new SplitReader(
                List.of(whole),
                IntStream.range(0, SyntheticTable.COLUMNS.size())
                        .mapToObj(i -> SyntheticTable.COLUMNS
                                .get(i)
                                .with(spec.dictionaries().on(side).get(i)))
                        .toList(),
                new SplitReader.Limits(TUNING.batchRows(), TUNING.taskMemoryBytes()),
                hadoop);
    }

    private static InputFile write(Side side) throws IOException {
        File file = File.createTempFile("evenjoin-warm-up", ".parquet");
        file.deleteOnExit();
        Batch rows = SyntheticTable.rows(side, SyntheticTable.ROWS);
        int[] all = IntStream.range(0, rows.rows()).toArray();
        try (ResultWriter writer =
                new ResultWriter(SyntheticTable.layout(Side.LEFT), () -> new NewFile("", new FileOutputStream(file)))) {
            writer.accept(new RowPairs(rows, all, rows, all, all.length));
            writer.finish();
        }
        return new InputFile(file.toURI(), file.length());
    }
}
