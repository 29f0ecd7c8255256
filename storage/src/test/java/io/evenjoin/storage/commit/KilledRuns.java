package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.storage.commit.FaultInjector.Fault;
import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * Kills a write under a run id at one call after another, to its folder and to its record. Then others use the folder, and
 * the write is tried again with other rows. The folder must end as a model says in which exactly one try has run. Where
 * the model allows it, the retry may stop with nothing changed instead. A row is a folder and a word.
 */
final class KilledRuns {
    private static final List<String> OLD_DAYS = List.of("day=0", "day=1", "day=2");

    enum Kind {
        APPEND("", "day=1", "day=2", "day=3"),
        APPEND_TO_PARTITION("day=1", "day=1", "day=1"),
        DYNAMIC("", "day=1", "day=2", "day=3"),
        PARTITION("day=1", "day=1"),
        EMPTY_PARTITION("day=1"),
        WHOLE("", "day=1", "day=3");

        private final String partition;
        private final String days;

        Kind(String partition, String... days) {
            this.partition = partition;
            this.days = String.join(" ", days);
        }
    }

    enum Meanwhile {
        NOTHING,
        /** A job that cleans up after the dead one is killed too, and so is the first retry. */
        MORE_KILLS,
        /** The driver was only paused and taken for dead. It goes on after the retry. */
        IT_WAKES,
        /** The call fails, perhaps after it had its effect, and the driver lives on. */
        IT_FAILS,
        ANOTHER_LOAD,
        /** Into the partition that a write names. */
        LOAD_OF_SAME_DAY,
        COMPACTION
    }

    private record Write(String id, Kind kind, String word, List<String> days) {
        static Write of(String id, Kind kind, String word) {
            return new Write(id, kind, word, kind.days.isEmpty() ? List.of() : List.of(kind.days.split(" ", -1)));
        }

        boolean appends() {
            return kind == Kind.APPEND || kind == Kind.APPEND_TO_PARTITION;
        }

        /** @param written the folders of its files */
        List<String> replaced(List<String> written) {
            return appends() ? List.of() : kind == Kind.DYNAMIC ? written : List.of(kind.partition);
        }
    }

    private final CommitFixture fixture;
    private final Kind kind;
    private final List<Write> before;
    private final Random random;

    private KilledRuns(CommitFixture fixture, Kind kind, boolean exists, int seed) {
        this.fixture = fixture;
        this.kind = kind;
        this.before = exists ? List.of(new Write("sunday", Kind.WHOLE, "old", OLD_DAYS)) : List.of();
        this.random = new Random(seed * 0x9E3779B97F4A7C15L);
    }

    /** @param stride how many calls lie between two kills */
    static void check(Kind kind, boolean exists, Meanwhile meanwhile, int stride, Supplier<CommitFixture> fixtures)
            throws IOException {
        int kills = 0;
        for (int call = kind.ordinal() % stride;
                new KilledRuns(fixtures.get(), kind, exists, call).killAndRetry(call, meanwhile);
                call += stride) {
            kills++;
        }
        assertThat(kills * stride).isGreaterThan(20);
    }

    /** Returns whether the write has got as far as that call. */
    private boolean killAndRetry(int call, Meanwhile meanwhile) throws IOException {
        for (Write old : before) {
            run(old, FaultInjector.none());
        }
        FaultInjector fault = faultAt(call, meanwhile);
        boolean hasSucceeded = tryOnce("first", fault) == null;
        String trial = "%s, %s at call %d of %s".formatted(kind, meanwhile, call, fault.calls());
        boolean wasUntouched = rows().equals(model(before));
        boolean wasWhole = rows().equals(model(with(List.of(write("first")))));
        if (before.isEmpty() && kind.partition.isEmpty()) {
            assertThat(wasUntouched || wasWhole || meanwhile == Meanwhile.IT_WAKES)
                    .as("a new folder appears in one step: %s", trial)
                    .isTrue();
        }
        List<Write> others = switch (meanwhile) {
            case ANOTHER_LOAD -> List.of(new Write("tuesday", Kind.APPEND, "later", List.of("day=2", "day=9")));
            case LOAD_OF_SAME_DAY -> List.of(new Write("tuesday", Kind.APPEND, "later", List.of("day=1", "day=9")));
            default -> List.of();
        };
        disturb(meanwhile, others);

        List<String> seen = rows();
        Throwable failure = tryOnce("last", FaultInjector.none());

        // A load into partitions that an overwrite has half replaced leaves no order in which both ran once.
        // An overwrite without rows shows only by its empty partition, so a load into that hides it.
        boolean mayStop = meanwhile == Meanwhile.COMPACTION
                || (meanwhile == Meanwhile.LOAD_OF_SAME_DAY && kind == Kind.EMPTY_PARTITION && !wasUntouched)
                || (!others.isEmpty() && kind == Kind.DYNAMIC && !wasUntouched && !wasWhole);
        if (failure != null && mayStop) {
            assertThat(failure).as(trial).hasMessageContaining("[AMBIGUOUS_RERUN]");
            assertThat(rows()).as(trial).isEqualTo(seen);
            return fault.triggered();
        }
        assertThat(failure).as(trial).isNull();
        boolean hasPublished = meanwhile != Meanwhile.IT_WAKES && (hasSucceeded || !wasUntouched);
        assertThat(rows())
                .as(trial)
                .isIn(rightRows(hasPublished ? List.of("first") : List.of("first", "second", "last"), others));
        List<String> result = rows();
        assertThat(tryOnce("needless", FaultInjector.none())).as(trial).isNull();
        assertThat(rows()).as(trial).isEqualTo(result);
        assertThat(leftovers()).as(trial).isEmpty();
        return fault.triggered();
    }

    private FaultInjector faultAt(int call, Meanwhile meanwhile) {
        FaultInjector[] paused = new FaultInjector[1];
        paused[0] = FaultInjector.pausing(
                call,
                () -> Failable.run(() -> {
                    paused[0].dropLeases();
                    assertThat(tryOnce("second", FaultInjector.none())).isNull();
                }));
        return switch (meanwhile) {
            case IT_WAKES -> paused[0];
            case IT_FAILS ->
                FaultInjector.failing(
                        call,
                        List.of(Fault.DISK_FULL, Fault.REPLY_LOST, Fault.CONTACT_LOST)
                                .get(random.nextInt(3)));
            default -> FaultInjector.failing(call, Fault.CRASH);
        };
    }

    private void disturb(Meanwhile meanwhile, List<Write> others) throws IOException {
        for (Write other : others) {
            run(other, FaultInjector.none());
        }
        if (meanwhile == Meanwhile.COMPACTION) {
            compact();
        }
        if (meanwhile == Meanwhile.MORE_KILLS) {
            Throwable unused = tryOnce("second", FaultInjector.failing(random.nextInt(90), Fault.CRASH));
        }
    }

    /** The write has taken effect either before the others or after them, or for an append among them. */
    private List<List<String>> rightRows(List<String> tries, List<Write> others) {
        List<List<String>> right = new ArrayList<>();
        for (String word : tries) {
            for (int position : Set.copyOf(List.of(0, others.size()))) {
                List<Write> order = new ArrayList<>(others);
                order.add(position, write(word));
                right.add(model(with(order)));
            }
        }
        return right;
    }

    private List<Write> with(List<Write> later) {
        List<Write> all = new ArrayList<>(before);
        all.addAll(later);
        return all;
    }

    private static List<String> model(List<Write> writes) {
        List<String> rows = new ArrayList<>();
        for (Write write : writes) {
            rows.removeIf(row -> write.replaced(write.days).stream().anyMatch(row::startsWith));
            write.days.forEach(day -> rows.add(day + " " + write.word));
        }
        return rows.stream().sorted().toList();
    }

    private Write write(String word) {
        return Write.of("monday", kind, word);
    }

    /** Runs a try and ends its process. After a kill, a neighbour begins to clean up, and is killed too. */
    private Throwable tryOnce(String word, FaultInjector injector) throws IOException {
        Throwable failure = catchThrowable(() -> run(write(word), injector));
        injector.dropLeases();
        for (FolderOutput place : failure instanceof FaultInjector.Crash
                ? List.of(fixture.output(), inside())
                : List.<FolderOutput>of()) {
            FaultInjector neighbour = FaultInjector.failing(random.nextInt(40), Fault.CRASH);
            Throwable unused = catchThrowable(() -> new DeadJobCleaner(neighbour.around(place.store())).cleanUp());
        }
        return failure;
    }

    /** Makes the calls that a write from Spark SQL makes. */
    private void run(Write write, FaultInjector injector) throws IOException {
        WriteKind.Mode mode = write.appends() ? WriteKind.Mode.APPEND : WriteKind.Mode.REPLACE;
        RunWrite run = new RunWrite(
                RunRecord.of(fixture.hadoop(), fixture.out(), write.id).withStores(injector::around),
                new WriteKind(write.kind.partition, mode, "tables"),
                files -> write.replaced(files.stream().map(DataFile::folder).toList()),
                Choice.FAIL,
                Optional.empty());
        Statement statement = new Statement(
                files -> write.replaced(files.stream().map(DataFile::folder).toList()),
                folders -> Optional.of(Statement.Digest.ofName(run.name())),
                Optional.of(files -> Failable.run(() -> run.finish(files))),
                new RerunPolicy(Choice.FAIL, write.appends(), run::namesAnotherWrite, folders -> false, () -> false));
        FolderOutput whole = fixture.output().withStore(injector::around);
        InPlaceOutput inPlace = new InPlaceOutput(whole, inside().withStore(injector::around), statement);
        if (run.decide().isPresent()
                || (write.kind != Kind.WHOLE && inPlace.finishInterrupted().isPresent())) {
            return;
        }
        // A catalog's table has its folder made before its files arrive.
        Output output = write.kind == Kind.WHOLE
                ? whole.asInSpark()
                : write.kind.partition.isEmpty() ? inPlace.creatingInOneStep() : inPlace;
        InputDescription input = new InputDescription("table", 1, 1, write.word);
        JobDescription job = new JobDescription(input, input, Map.of(JobDescription.RUN_ID, run.name()));
        try (PendingCommit commit = (PendingCommit) run.recording(output).begin(job, IfExists.OVERWRITE)) {
            List<DataFile> files = new ArrayList<>();
            for (String day : write.days) {
                var file = commit.staging()
                        .filesOf(FileKind.PLAIN, "00000-" + files.size())
                        .create();
                try (OutputStream stream = file.stream()) {
                    stream.write(write.word.getBytes(UTF_8));
                }
                files.add(new DataFile(file.name(), 1, write.word.length()).in(day));
            }
            commit.publish(files, CommitFixture.report(files.size()), step -> {});
        }
    }

    private FolderOutput inside() {
        return FolderOutput.of(fixture.hadoop(), fixture.out() + "/" + InPlaceOutput.NAME);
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

    private List<String> leftovers() throws IOException {
        List<String> names = new ArrayList<>();
        for (String pattern : List.of(".*.evenjoin-v*", "out/.*.evenjoin-v*")) {
            for (FileStatus file : fixture.files().globStatus(new Path(fixture.root(), pattern))) {
                names.add(file.getPath().getName());
            }
        }
        return names;
    }

    private List<String> rows() throws IOException {
        InPlaceOutput.recover(fixture.hadoop(), fixture.out().toString());
        List<String> rows = new ArrayList<>();
        for (FileStatus file : fixture.files().globStatus(new Path(fixture.out(), "day=*/*.parquet"))) {
            String day = file.getPath().getParent().getName();
            rows.add(
                    day + " " + fixture.text("out/" + day + "/" + file.getPath().getName()));
        }
        return rows.stream().sorted().toList();
    }
}
