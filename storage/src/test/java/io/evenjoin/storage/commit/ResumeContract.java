package io.evenjoin.storage.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.key.KeyRanges;
import io.evenjoin.core.progress.FinishedKeys;
import io.evenjoin.core.progress.FinishedSplits;
import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.storage.commit.FaultInjector.Fault;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job of three buckets writes a file for each, and records it. Whatever happens, each is committed exactly once. */
abstract class ResumeContract extends PartitionContract {
    private static final int BUCKETS = 3;

    /** @param earlier how many buckets a run before the faulty one has finished */
    @ParameterizedTest
    @CsvSource({"CRASH, 0", "CRASH, 1", "REPLY_LOST, 1", "DISK_FULL, 1"})
    @Tag("exhaustive")
    void aFaultAtAnyCallOfAResumableJobLeavesATrueRecord(Fault fault, int earlier) throws IOException {
        Set<Integer> redone = new HashSet<>();
        for (int call = 0; ; call += callsBetweenFaults()) {
            CommitFixture fixture = after(earlier);
            FaultInjector injector = FaultInjector.failing(call, fault);
            Throwable unused = catchThrowable(() -> run(fixture, injector, "v1", BUCKETS + 1));
            injector.dropLeases();
            if (!injector.triggered()) {
                break;
            }
            if (fault == Fault.CRASH) {
                losePower(fixture, injector.calls());
            }
            assertThat(rows(fixture)).as("%s", injector.calls()).isIn(List.of(), whole("v1"));
            redone.add(run(fixture, "v1"));
            assertThat(rows(fixture)).as("%s", injector.calls()).isEqualTo(whole("v1"));
            assertThat(fixture.names()).as("%s", injector.calls()).containsExactly("out");
        }
        assertThat(redone).hasSizeGreaterThan(callsBetweenFaults() == 1 ? BUCKETS : 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @Tag("exhaustive")
    void aSecondDriverAtAnyCallAndTheOneThatWakesCommitOneResult(boolean leaseExpires) throws IOException {
        for (int call = 0; ; call += callsBetweenFaults()) {
            CommitFixture fixture = after(1);
            FaultInjector lease = FaultInjector.none();
            CommitFixture impatient = new CommitFixture(new Configuration(fixture.hadoop()), fixture.root());
            if (!Store.isLocal(fixture.output().store().root())) {
                impatient.hadoop().set(Store.PATIENCE, "0");
            }
            FaultInjector pause = FaultInjector.pausing(
                    call,
                    () -> assertThatCode(() -> {
                                if (leaseExpires) {
                                    lease.dropLeases();
                                }
                                run(impatient, "v1");
                            })
                            .doesNotThrowAnyException());

            Throwable failure = catchThrowable(() -> run(
                    fixture, fixture.output().withStore(lease::around).withStore(pause::around), "v1", BUCKETS + 1));

            assertThat(failure)
                    .as("%s", pause.calls())
                    .matches(thrown -> thrown == null
                            || thrown instanceof EvenJoinException
                            || thrown instanceof IOException
                            || thrown instanceof UncheckedIOException);
            assertThat(rows(fixture)).as("%s", pause.calls()).isEqualTo(whole("v1"));
            assertThat(run(fixture, "v1")).isZero();
            assertThat(fixture.names()).containsExactly("out");
            if (!pause.triggered()) {
                break;
            }
        }
    }

    @Test
    void unfinishedWorkOutlastsOtherJobsButNotAChangeOfItsInputs() throws IOException {
        CommitFixture fixture = after(2);
        fixture.run(FolderOutput.of(fixture.hadoop(), fixture.out() + "2"), "other", IfExists.KEEP);
        assertThat(dead(fixture).hasUnfinishedWork()).isTrue();

        assertThat(run(fixture, "v2")).isEqualTo(BUCKETS);

        assertThat(rows(fixture)).isEqualTo(whole("v2"));
        assertThat(fixture.names()).containsExactly("out", "out2");
    }

    @ParameterizedTest
    @CsvSource({"none, 0", "no entry, 2", "other bytes, 2", "other revision, 2", "no file, 2", "short file, 2", "old, 3"
    })
    void onlyTheEntriesBeforeADamageCount(String damage, int redone) throws IOException {
        CommitFixture fixture = after(BUCKETS);
        Store store = fixture.output().store();
        String job = dead(fixture).fenced();
        List<ProgressEntry> entries = ProgressEntry.in(store, job);
        String log = job + ProgressEntry.FOLDER + "/";
        ProgressEntry second = entries.get(1);
        String json = fixture.text(log + second.name());
        String file = job + "/attempts/"
                + StoredProgress.read(json, entries.get(0).checksum())
                        .orElseThrow()
                        .files()
                        .get(0)
                        .name();
        switch (damage) {
            case "no entry" -> store.delete(log + second.name());
            case "other bytes" -> fixture.put(log + second.name(), json.replace("\"cold\":2", "\"cold\":3"));
            case "other revision" -> {
                String newer = json.replace("\"revision\":1", "\"revision\":2");
                store.delete(log + second.name());
                fixture.put(log + new ProgressEntry(2, second.at(), second.work(), WorkId.digest(newer)).name(), newer);
            }
            case "no file" -> store.delete(file);
            case "short file" -> fixture.put(file, "v");
            case "old" -> {
                for (ProgressEntry entry : entries) {
                    Instant then = entry.at().minus(ProgressEntry.KEPT_FOR);
                    store.rename(
                            log + entry.name(),
                            log + new ProgressEntry(entry.number(), then, entry.work(), entry.checksum()).name());
                }
            }
            default -> assertThat(damage).isEqualTo("none");
        }

        assertThat(run(fixture, "v1")).isEqualTo(redone);

        assertThat(rows(fixture)).isEqualTo(whole("v1"));
        Manifest manifest = fixture.output().manifest().orElseThrow();
        assertThat(manifest.files()).allMatch(each -> each.name().contains(manifest.jobId()));
        assertThat(fixture.names()).containsExactly("out");
    }

    private int callsBetweenFaults() {
        return callsBetweenCrashesOfARerun() == 1 ? 1 : 17;
    }

    private CommitFixture after(int buckets) throws IOException {
        CommitFixture fixture = newFixture();
        run(fixture, FaultInjector.none(), "v1", buckets);
        return fixture;
    }

    private static int run(CommitFixture fixture, String version) throws IOException {
        return run(fixture, FaultInjector.none(), version, BUCKETS + 1);
    }

    private static int run(CommitFixture fixture, FaultInjector faults, String version, int steps) throws IOException {
        return run(fixture, fixture.output().withStore(faults::around), version, steps);
    }

    /** Returns how many buckets it has written. It stops after so many steps, of which the commit is the last. */
    private static int run(CommitFixture fixture, FolderOutput output, String version, int steps) throws IOException {
        if (!(output.begin(CommitFixture.job(version), IfExists.KEEP) instanceof FolderCommit commit)) {
            return 0;
        }
        try (commit) {
            ProgressLog log = commit.resume(WorkId.of("statement", version)).orElseThrow();
            int first = log.earlier()
                    .map(all -> (int) all.work().keys().rows().cold())
                    .orElse(0);
            List<DataFile> files =
                    new ArrayList<>(log.earlier().map(Progress::files).orElse(List.of()));
            for (int bucket = first; bucket < Math.min(steps, BUCKETS); bucket++) {
                DataFile file = fixture.write(commit, "a" + (bucket - first), version + " " + bucket);
                files.add(file);
                FinishedKeys keys = new FinishedKeys(
                        KeyRanges.ofBuckets(IntStream.rangeClosed(0, bucket), BUCKETS, false),
                        CommitFixture.report(bucket + 1L).counts());
                log.add(new Progress(
                        new FinishedWork(1, Optional.empty(), Optional.empty(), FinishedSplits.NONE, keys),
                        List.of(file),
                        List.of()));
            }
            if (steps > BUCKETS) {
                commit.publish(log.adopt(files), CommitFixture.report(BUCKETS), step -> {});
            }
            return BUCKETS - first;
        }
    }

    /** On a local disk, each file that the job has written and not forced keeps its length, and loses its bytes. */
    private static void losePower(CommitFixture fixture, List<String> calls) throws IOException {
        if (!Store.isLocal(fixture.output().store().root())) {
            return;
        }
        Store store = fixture.output().store();
        for (JobFolder job : new DeadJobCleaner(store).folders()) {
            for (String folder : List.of(job.attempts(), job.staging() + ProgressEntry.FOLDER)) {
                for (Store.Entry file : store.list(folder).orElse(List.of())) {
                    String path = folder + "/" + file.name();
                    boolean isOwn = file.name().endsWith("-00000-" + job.jobId() + ".parquet")
                            || calls.contains("create[" + path + "]");
                    if (isOwn && !calls.contains("force[" + path + "]")) {
                        fixture.put(path, "\0".repeat((int) file.bytes()));
                    }
                }
            }
        }
    }

    private static JobFolder dead(CommitFixture fixture) throws IOException {
        return new DeadJobCleaner(fixture.output().store()).folders().get(0);
    }

    private static List<String> whole(String version) {
        return IntStream.range(0, BUCKETS)
                .mapToObj(bucket -> version + " " + bucket)
                .toList();
    }

    private static List<String> rows(CommitFixture fixture) throws IOException {
        List<String> rows = new ArrayList<>();
        if (fixture.files().exists(fixture.out())) {
            for (FileStatus file : fixture.files()
                    .listStatus(fixture.out(), path -> path.getName().startsWith("part-"))) {
                rows.add(fixture.text("out/" + file.getPath().getName()));
            }
        }
        return rows.stream().sorted().toList();
    }
}
