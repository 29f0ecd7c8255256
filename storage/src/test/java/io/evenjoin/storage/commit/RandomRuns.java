package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.storage.commit.FaultInjector.Fault;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * Runs a random program of writes under a run id, kills it at one call after another, lets others use the folder, and
 * tries it again. The folder must end as if each write had run once, or the retry must stop with nothing changed. A row
 * is a folder and a word.
 */
final class RandomRuns {
    private static final Write LATER_LOAD = new Write("later", Kind.APPEND, List.of("day=1", "day=9"));

    private enum Kind {
        APPEND,
        PARTITIONS,
        WHOLE
    }

    private enum Meanwhile {
        NOTHING,
        ANOTHER_LOAD,
        COMPACTION,
        /** The retry's statements have other digests. */
        NEW_PLANS
    }

    private record Write(String word, Kind kind, List<String> days) {
        List<String> replaced() {
            return kind == Kind.APPEND ? List.of() : kind == Kind.WHOLE ? List.of("") : partitions();
        }

        /** A write without rows has named its partition. */
        private List<String> partitions() {
            return days.isEmpty() ? List.of("day=2") : days;
        }
    }

    private final CommitFixture fixture;
    private final boolean isBucket;
    /** Whether it tolerates a known bug: the retry of a folder's first write asks after another load. */
    private final boolean firstWriteMayAsk;

    private boolean createsInOneStep = true;
    private FaultInjector injector = FaultInjector.none();

    private RandomRuns(CommitFixture fixture, boolean firstWriteMayAsk) {
        this.firstWriteMayAsk = firstWriteMayAsk;
        this.fixture = fixture;
        this.isBucket = "bucket".equals(fixture.root().toUri().getScheme());
    }

    /**
     * @param seed with a negative one, the folder is missing at first
     * @param stride how many calls lie between two kills, on average
     */
    static void check(long seed, int stride, Supplier<CommitFixture> fixtures) throws IOException {
        check(seed, stride, fixtures, true);
    }

    /** @param createsInOneStep false for the way of a catalog's table, whose missing folder is made before its files arrive */
    static void check(long seed, int stride, Supplier<CommitFixture> fixtures, boolean createsInOneStep)
            throws IOException {
        Random random = new Random(seed * 0x9E3779B97F4A7C15L);
        List<Write> program = IntStream.range(0, 3)
                .mapToObj(number -> {
                    int days = 1 + random.nextInt(7);
                    return new Write(
                            "write" + number,
                            Kind.values()[random.nextInt(3)],
                            IntStream.range(0, 3)
                                    .filter(day -> (days >> day & 1) == 1)
                                    .mapToObj(day -> "day=" + day)
                                    .toList());
                })
                .toList();
        boolean wasKilled = true;
        for (int call = 0; wasKilled; call += 1 + random.nextInt(2 * stride - 1)) {
            Meanwhile meanwhile = Meanwhile.values()[random.nextInt(Meanwhile.values().length)];
            String trial = "seed %d: %s, killed at call %d, then %s".formatted(seed, program, call, meanwhile);
            RandomRuns runs = new RandomRuns(fixtures.get(), true);
            runs.createsInOneStep = createsInOneStep;
            wasKilled = runs.killAndRetry(seed >= 0, program, call, meanwhile, trial);
        }
    }

    /** Kills an append to a missing folder at each call. The folder has all its rows or is missing, and the retry leaves no staged file. */
    static void checkFirstAppend(Supplier<CommitFixture> fixtures) throws IOException {
        List<Write> program = List.of(new Write("first", Kind.APPEND, List.of("day=0", "day=1", "day=2")));
        boolean wasKilled = true;
        for (int call = 0; wasKilled; call++) {
            RandomRuns runs = new RandomRuns(fixtures.get(), false);
            Path out = runs.fixture.out();
            wasKilled = runs.runUntil(call, program) == 0;
            if (runs.fixture.files().exists(out)) {
                assertThat(runs.fixture.files().globStatus(new Path(out, "day=*/*.parquet")))
                        .as("call " + call)
                        .hasSize(3);
            }

            runs.run("monday", new RunAttempt(), program.get(0), "");

            assertThat(runs.fixture.files().globStatus(new Path(out.getParent(), "*.staging")))
                    .as("call " + call)
                    .isEmpty();
            assertThat(runs.rows()).isEqualTo(model(program));
        }
    }

    /** Kills such an append at each call, and lets another load in before its retry. */
    static void checkFirstAppendBeforeAnotherLoad(Supplier<CommitFixture> fixtures) throws IOException {
        List<Write> program = List.of(new Write("first", Kind.APPEND, List.of("day=0", "day=1")));
        boolean wasKilled = true;
        for (int call = 0; wasKilled; call++) {
            wasKilled = new RandomRuns(fixtures.get(), false)
                    .killAndRetry(false, program, call, Meanwhile.ANOTHER_LOAD, "call " + call);
        }
    }

    /** Kills an overwrite without rows at each call, and replaces all other partitions before its retry. */
    static void checkEmptyOverwrite(Supplier<CommitFixture> fixtures) throws IOException {
        Write empty = new Write("none", Kind.PARTITIONS, List.of());
        Write others = new Write("later", Kind.PARTITIONS, List.of("day=0", "day=1", "day=3"));
        boolean wasKilled = true;
        for (int call = 0; wasKilled; call++) {
            RandomRuns runs = new RandomRuns(fixtures.get(), false);
            runs.run(
                    "sunday",
                    new RunAttempt(),
                    new Write("old", Kind.WHOLE, List.of("day=0", "day=1", "day=2", "day=3")),
                    "");
            wasKilled = runs.runUntil(call, List.of(empty)) == 0;
            runs.run("tuesday", new RunAttempt(), others, "");

            runs.run("monday", new RunAttempt(), empty, "");

            assertThat(runs.rows()).as("call " + call).isEqualTo(model(List.of(others)));
        }
    }

    private boolean killAndRetry(boolean exists, List<Write> program, int call, Meanwhile meanwhile, String trial)
            throws IOException {
        Write first = new Write("old", Kind.WHOLE, exists ? List.of("day=0", "day=1") : List.of());
        if (exists) {
            run("sunday", new RunAttempt(), first, "");
        }
        int finished = runUntil(call, program);
        if (meanwhile == Meanwhile.ANOTHER_LOAD) {
            run("tuesday", new RunAttempt(), LATER_LOAD, "");
        } else if (meanwhile == Meanwhile.COMPACTION) {
            compact();
        }

        // A load into partitions that an overwrite has half replaced leaves no order in which both ran once.
        // In a bucket, one into a partition that an append has yet to reach looks like a compaction.
        // So does one after a first write, since no older file shows that the folder was not rewritten.
        boolean mayAsk = meanwhile == Meanwhile.COMPACTION
                || (firstWriteMayAsk && meanwhile == Meanwhile.ANOTHER_LOAD && !exists && finished == 0)
                || meanwhile == Meanwhile.NEW_PLANS
                || (meanwhile == Meanwhile.ANOTHER_LOAD
                        && finished < program.size()
                        && program.get(finished).kind == (isBucket ? Kind.APPEND : Kind.PARTITIONS));
        RunAttempt retry = new RunAttempt();
        for (Write write : program) {
            List<String> before = rows();
            Throwable failure =
                    catchThrowable(() -> run("monday", retry, write, meanwhile == Meanwhile.NEW_PLANS ? "new" : ""));
            if (failure != null && mayAsk) {
                assertThat(failure).as(trial).hasMessageContaining("[AMBIGUOUS_RERUN]");
                assertThat(rows()).as(trial).isEqualTo(before);
                return finished < program.size();
            }
            assertThat(failure).as(trial).isNull();
        }

        // The killed write has taken effect either before the other load or after it.
        List<List<String>> right = new ArrayList<>();
        for (int position : List.of(finished, Math.min(finished + 1, program.size()))) {
            List<Write> order = new ArrayList<>(program);
            order.addAll(position, meanwhile == Meanwhile.ANOTHER_LOAD ? List.of(LATER_LOAD) : List.of());
            order.add(0, first);
            right.add(model(order));
        }
        assertThat(rows()).as(trial).isIn(right);
        return finished < program.size();
    }

    private static List<String> model(List<Write> writes) {
        List<String> rows = new ArrayList<>();
        for (Write write : writes) {
            rows.removeIf(row -> write.replaced().stream().anyMatch(row::startsWith));
            write.days.forEach(day -> rows.add(day + " " + write.word));
        }
        return rows.stream().sorted().toList();
    }

    /** Returns how many of the writes have succeeded. */
    private int runUntil(int call, List<Write> program) throws IOException {
        RunAttempt attempt = new RunAttempt();
        injector = FaultInjector.failing(call, Fault.CRASH);
        CommitterCommitTest.CHANGES_LEFT.set(isBucket ? call : Integer.MAX_VALUE);
        int finished = (int) program.stream()
                .takeWhile(write -> catchThrowable(() -> run("monday", attempt, write, "")) == null)
                .count();
        injector.dropLeases();
        injector = FaultInjector.none();
        CommitterCommitTest.CHANGES_LEFT.set(Integer.MAX_VALUE);
        return finished;
    }

    /** Makes the calls that a write from Spark SQL makes. */
    private void run(String runId, RunAttempt attempt, Write write, String plan) throws IOException {
        String id = runId + write.word + plan;
        boolean appends = write.kind == Kind.APPEND;
        RunWrite run = new RunWrite(
                new RunRecord(fixture.hadoop(), fixture.out(), runId),
                attempt,
                new StatementKey(id, id, id, id, ""),
                new RunWrite.Effect(
                        appends,
                        files -> write.replaced(),
                        () -> false,
                        "",
                        Optional.empty(),
                        RerunPolicy.Choice.FAIL));
        Statement statement = new Statement(
                files -> write.replaced(),
                folders -> Optional.of(Statement.Digest.ofLine(run.id())),
                Optional.of(files -> finish(run, files)),
                new RerunPolicy(
                        RerunPolicy.Choice.FAIL,
                        (files, inputs, constants) -> RowComparison.UNKNOWN,
                        appends,
                        other -> !run.isOfThisRun(other),
                        folders -> false));
        Output output = outputOf(write, statement);
        if (run.decide().isPresent()
                || (output instanceof InPlaceOutput inPlace
                        && inPlace.finishInterrupted().isPresent())) {
            return;
        }
        try (PendingCommit commit =
                (PendingCommit) run.recording(output).begin(CommitFixture.job(id), IfExists.OVERWRITE)) {
            List<DataFile> files = new ArrayList<>();
            for (String day : write.days) {
                NewFile file = commit.staging()
                        .filesOf(FileKind.PLAIN, "00000-" + files.size())
                        .in(day)
                        .create();
                try (OutputStream stream = file.stream()) {
                    stream.write(write.word.getBytes(UTF_8));
                }
                files.add(new DataFile(file.name(), 1, write.word.length()).in(day));
            }
            commit.publish(files, CommitFixture.report(files.size()), step -> {});
        }
    }

    private Output outputOf(Write write, Statement statement) {
        if (isBucket) {
            return new CommitterOutput(fixture.hadoop(), fixture.out(), statement, "");
        }
        FolderOutput whole = fixture.output().withStore(injector::around);
        FolderOutput inside = FolderOutput.of(fixture.hadoop(), fixture.out() + "/" + InPlaceOutput.NAME);
        InPlaceOutput inPlace = new InPlaceOutput(whole, inside.withStore(injector::around), statement);
        return write.kind == Kind.WHOLE ? whole.asInSpark() : createsInOneStep ? inPlace.creatingInOneStep() : inPlace;
    }

    private static void finish(RunWrite run, List<DataFile> files) {
        try {
            run.finish(files);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As another program would: it keeps the rows that it sees, and nothing else. */
    private void compact() throws IOException {
        List<String> rows = rows();
        fixture.files().delete(fixture.out(), true);
        for (int i = 0; i < rows.size(); i++) {
            String[] dayAndWord = rows.get(i).split(" ", -1);
            fixture.put("out/" + dayAndWord[0] + "/compacted-" + i + ".parquet", dayAndWord[1]);
        }
    }

    private List<String> rows() throws IOException {
        if (!isBucket) {
            InPlaceOutput.recover(fixture.hadoop(), fixture.out().toString());
        }
        List<String> rows = new ArrayList<>();
        for (FileStatus file : fixture.files().globStatus(new Path(fixture.out(), "day=*/*.parquet"))) {
            String day = file.getPath().getParent().getName();
            rows.add(
                    day + " " + fixture.text("out/" + day + "/" + file.getPath().getName()));
        }
        return rows.stream().sorted().toList();
    }
}
