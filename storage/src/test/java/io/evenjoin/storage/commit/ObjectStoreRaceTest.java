package io.evenjoin.storage.commit;

import static io.evenjoin.storage.commit.IfExists.KEEP;
import static io.evenjoin.storage.commit.IfExists.OVERWRITE;
import static io.evenjoin.storage.commit.PausingBucket.client;
import static io.evenjoin.storage.commit.PausingBucket.commit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.storage.commit.PausingBucket.Hook;
import io.evenjoin.storage.commit.PausingBucket.Pause;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.mapreduce.JobContext;
import org.apache.hadoop.mapreduce.TaskAttemptContext;
import org.apache.hadoop.mapreduce.lib.output.FileOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitter;
import org.apache.hadoop.mapreduce.lib.output.PathOutputCommitterFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write to an object store is paused before each of its requests in turn, while another runs. */
class ObjectStoreRaceTest {
    private static final Hook CALM = request -> {};
    private static final List<String> OLD = List.of("day=1 old");
    private static final List<String> SLOW = List.of("day=1 slow", "day=1 slower");
    private static final List<String> FAST = List.of("day=1 fast", "day=1 faster");
    private static final Statement REPLACE_ALL =
            new Statement(files -> List.of(""), folders -> Optional.empty(), Optional.empty());

    @TempDir
    private Path scratch;

    private Path out;

    @BeforeEach
    void useANewFolder() throws IOException {
        out = Files.createTempDirectory(scratch, "table").resolve("out");
    }

    @Test
    void twoOverwritesNeverLeaveTheRowsOfBoth() throws IOException {
        Set<List<String>> seen = new HashSet<>();
        for (int request = 0; ; request++) {
            useANewFolder();
            overwrite(CALM, "", OLD);
            Pause pause = new Pause(request, held -> overwrite(CALM, "day=1", FAST));
            Throwable failure = catchThrowable(() -> overwrite(pause, "", SLOW));
            if (!pause.happened()) {
                break;
            }
            assertThat(visible())
                    .as("request %d: %s", request, failure)
                    .isIn(failure == null ? List.of(SLOW, FAST) : List.of(FAST));
            seen.add(visible());
        }
        assertThat(seen).contains(FAST);
    }

    /** The first goes on once the second has listed the old files, and dies after one more request. */
    @Test
    void anOverwriteThatDiesLeavesNoFileBesideTheWinners() throws IOException {
        overwrite(CALM, "", OLD);
        CompletableFuture<Void> hasListed = new CompletableFuture<>();
        CompletableFuture<Void> firstHasEnded = new CompletableFuture<>();
        Hook second = request -> {
            if (request.startsWith("rename")) {
                hasListed.complete(null);
                firstHasEnded.join();
            }
        };
        FutureTask<Throwable> winner = new FutureTask<>(() -> catchThrowable(() -> overwrite(second, "", FAST)));
        Hook first = request -> {
            failIf(hasListed.isDone());
            if (request.startsWith("rename")) {
                new Thread(winner).start();
                hasListed.join();
            }
        };

        Throwable failure = catchThrowable(() -> overwrite(first, "", SLOW));
        firstHasEnded.complete(null);

        assertThat(failure).hasMessageContaining("[COMMIT_UNKNOWN]");
        assertThat(winner).succeedsWithin(Duration.ofMinutes(2)).isNull();
        assertThat(visible()).isEqualTo(FAST);
    }

    /** A store that has read the source of a copy finishes it, even if the source is then deleted. */
    @Test
    @KnownBug("K54")
    void norDoesOneWhoseCopyArrivesAfterTheWinnerHasEnded() throws IOException {
        overwrite(CALM, "", OLD);
        Hook late = request -> {
            failIf(visible().containsAll(FAST));
            if (request.startsWith("rename part-")) {
                overwrite(CALM, "", FAST);
                Files.writeString(out.resolve("day=1").resolve(request.substring("rename ".length())), "slow");
            }
        };

        Throwable unused = catchThrowable(() -> overwrite(late, "", SLOW));

        assertThat(visible()).isEqualTo(FAST);
    }

    /** Both have written their records before either looks, and neither fences before the other has decided. */
    @Test
    void ofTwoOverwritesAtOnceOneSucceeds() throws Exception {
        overwrite(CALM, "", OLD);
        Phaser both = new Phaser(2);
        List<FutureTask<Throwable>> jobs = new ArrayList<>();
        for (List<String> rows : List.of(SLOW, FAST)) {
            Queue<String> meetings =
                    new ArrayDeque<>(List.of("create " + CommitterOverwrite.RECORD, "list", "delete _temporary"));
            Hook inStep = request -> {
                if (!meetings.isEmpty() && request.startsWith(meetings.element())) {
                    meetings.remove();
                    both.arriveAndAwaitAdvance();
                }
            };
            jobs.add(new FutureTask<>(() -> catchThrowable(() -> overwrite(inStep, "", rows))));
        }

        jobs.forEach(job -> new Thread(job).start());

        boolean hasFirstWon = jobs.get(0).get() == null;
        assertThat(jobs.get(1).get() == null).isNotEqualTo(hasFirstWon);
        assertThat(visible()).isEqualTo(hasFirstWon ? SLOW : FAST);
    }

    @Test
    void twoWritesThatCreateOneFolderNeverBothAddTheirRows() throws IOException {
        for (int request = 0; ; request++) {
            useANewFolder();
            List<List<String>> committed = new ArrayList<>();
            Pause pause = new Pause(request, held -> addOnce(CALM, FAST, committed));
            addOnce(pause, SLOW, committed);
            if (!pause.happened()) {
                break;
            }
            assertThat(visible()).as("request %d", request).isIn(SLOW, FAST);
            assertThat(committed).as("request %d", request).isSubsetOf(List.of(visible()));
        }
    }

    @Test
    void anOverwriteDoesNotTearAnAppend() throws IOException {
        for (int request = 0; ; request++) {
            useANewFolder();
            Pause pause = new Pause(request, held -> overwrite(CALM, "day=1", FAST));
            Throwable unused = catchThrowable(() -> append(pause, SLOW));
            if (!pause.happened()) {
                break;
            }
            assertThat(visible()).as("request %d", request).isIn(FAST, both(FAST, SLOW));
        }
    }

    @Test
    void anOverwriteDoesNotSucceedBesideTheFilesOfAnUnknownWriter() throws IOException {
        overwrite(CALM, "", OLD);
        Hook sparksOverwrite = request -> {
            if (request.startsWith("rename")) {
                Files.writeString(out.resolve("day=1/part-0.snappy.parquet"), "spark");
            }
        };

        assertThatThrownBy(() -> overwrite(sparksOverwrite, "", SLOW)).hasMessageContaining("[COMMIT_UNKNOWN]");
        assertThat(visible()).containsExactly("day=1 old", "day=1 spark");
    }

    @Test
    void aSlowAppendAndItsRerunAddTheRowsOnceForEachSuccess() throws IOException {
        int overtaken = 0;
        for (int request = 0; ; request++) {
            useANewFolder();
            Pause pause = new Pause(request, held -> append(CALM, SLOW));
            Throwable failure = catchThrowable(() -> append(pause, SLOW));
            if (!pause.happened()) {
                break;
            }
            overtaken += failure == null ? 0 : 1;
            assertThat(visible()).as("request %d", request).isEqualTo(failure == null ? both(SLOW, SLOW) : SLOW);
        }
        assertThat(overtaken).isPositive();
    }

    @Test
    void aJoinWithoutOverwriteNeverTouchesTheResultOfOneThatOvertookIt() throws IOException {
        int overtaken = 0;
        for (int request = 0; ; request++) {
            useANewFolder();
            List<Throwable> other = new ArrayList<>();
            Pause pause = new Pause(request, held -> other.add(catchThrowable(() -> join(CALM, "fast"))));
            Throwable failure = catchThrowable(() -> join(pause, "slow"));
            if (!pause.happened()) {
                break;
            }
            if (other.get(0) == null) {
                overtaken++;
                assertThat(failure).as("request %d", request).isNotNull();
                assertThat(join(CALM, "fast").alreadyThere())
                        .as("request %d", request)
                        .isTrue();
                assertThatThrownBy(() -> join(CALM, "slow")).hasMessageContaining("[OUTPUT_EXISTS]");
                assertThat(visible()).containsExactly(" fast", " fast");
            } else {
                assertThat(failure).as("request %d", request).isNull();
                assertThat(visible()).containsExactly(" slow", " slow");
            }
        }
        assertThat(overtaken).isPositive();
    }

    @Test
    void aMarkerThatHasStayedLetsNoJoinDeleteLaterRows() throws IOException {
        assertThatThrownBy(() -> join(request -> failIf(request.startsWith("delete _pending-")), "one"))
                .hasMessageContaining("[COMMIT_UNKNOWN]");
        Files.writeString(out.resolve("part-appended.parquet"), "later");

        assertThatThrownBy(() -> join(CALM, "one")).hasMessageContaining("[OUTPUT_EXISTS]");
        assertThat(visible()).containsExactly(" later", " one", " one");
    }

    @Test
    void aWriteLeavesTheUnfinishedFilesOfSparksOwn() throws IOException {
        Path unfinished = put("_temporary/0/task_1/day=2/part-0");

        overwrite(CALM, "day=1", FAST);
        append(CALM, SLOW);
        Throwable unused = catchThrowable(() -> append(request -> failIf(request.startsWith("rename")), OLD));

        assertThat(unfinished).exists();
    }

    @Test
    void anOverwriteRemovesLogsAndEmptiedPartitions() throws IOException {
        for (String file : List.of("_spark_metadata/0", "_delta_log/0.json", "day=2/at=1/part-0.parquet")) {
            put(file);
        }

        overwrite(CALM, "", FAST);

        assertThat(out.toFile().list()).containsExactlyInAnyOrder("_SUCCESS", "day=1");
    }

    @Test
    void aFolderMayHaveAColonInItsName() throws IOException {
        out = out.resolveSibling("2027-01-05T10:00:00");

        overwrite(CALM, "", FAST);
        append(CALM, SLOW);

        assertThat(visible()).isEqualTo(both(FAST, SLOW));
    }

    /** Spark puts the jars of --packages there, while ours may be on the class path. */
    @Test
    void connectorsAreLookedUpInTheThreadsClassLoader() throws IOException {
        put("connector.txt");
        ClassLoader usual = Thread.currentThread().getContextClassLoader();
        try (URLClassLoader packages = new URLClassLoader(new URL[] {out.toUri().toURL()}, usual)) {
            Thread.currentThread().setContextClassLoader(packages);

            assertThat(StagingFolder.hadoop(Map.of()).getResource("connector.txt"))
                    .isNotNull();
        } finally {
            Thread.currentThread().setContextClassLoader(usual);
        }
    }

    @Test
    @KnownBug("W21")
    void aReaderSeesTheOldRowsOrTheNew() throws IOException {
        overwrite(CALM, "", OLD);
        Set<List<String>> seen = new HashSet<>();

        overwrite(request -> seen.add(visible()), "", FAST);

        assertThat(seen).isSubsetOf(List.of(OLD, FAST));
    }

    /** The winner dies halfway, so any marker is that of the job which it has fenced. */
    @Test
    void aLateRequestMarksNoMix() throws IOException {
        for (int request = 0; ; request++) {
            useANewFolder();
            overwrite(CALM, "", OLD);
            Pause pause = new Pause(request, held -> {
                Throwable unused = catchThrowable(() -> overwrite(dyingAfterOneFile(), "", FAST));
            });
            Configuration impatient = client(pause);
            impatient.set(CommitterFolder.PATIENCE, "1ms");
            Output slow = new CommitterOutput(impatient, PausingBucket.path(out), REPLACE_ALL, "");
            Throwable unused = catchThrowable(() -> commit(slow, "any", OVERWRITE, SLOW));
            if (!pause.happened()) {
                break;
            }
            if (Files.exists(out.resolve("_SUCCESS"))) {
                assertThat(visible()).as("request %d", request).isIn(OLD, SLOW);
            }
        }
    }

    @Test
    void anAppendMarksNoMix() throws IOException {
        overwrite(CALM, "", OLD);
        Throwable unused = catchThrowable(() -> overwrite(dyingAfterOneFile(), "", FAST));

        append(CALM, SLOW);

        assertThat(out.resolve("_SUCCESS")).doesNotExist();
    }

    @Test
    void aLateManifestDoesNotReplaceTheWinners() throws IOException {
        Hook late = request -> {
            if (request.matches("(create|rename) _manifest.json") && !visible().isEmpty()) {
                replace(CALM, "fast");
            }
        };

        assertThatThrownBy(() -> join(late, "slow")).hasMessageContaining("[COMMIT_UNKNOWN]");
        assertThat(join(CALM, "fast").alreadyThere()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"_manifest.json, true", "_SUCCESS, false"})
    void theWinnersCommandWorksAfterALateDeletionByAJobThatDies(String name, boolean isAlreadyThere)
            throws IOException {
        join(CALM, "old");

        Throwable unused = catchThrowable(() -> replace(dyingAfterALateDeletionOf(name), "slow"));

        assertThat(join(CALM, "fast").alreadyThere()).isEqualTo(isAlreadyThere);
        assertThat(visible()).containsOnly(" fast");
        assertThat(out.resolve("_SUCCESS")).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"_manifest.json", "_SUCCESS"})
    @KnownBug("W8")
    void aLateDeletionByAJobThatDiesLeavesTheWinnersFile(String name) throws IOException {
        join(CALM, "old");

        Throwable unused = catchThrowable(() -> replace(dyingAfterALateDeletionOf(name), "slow"));

        assertThat(out.resolve(name)).exists();
    }

    /** The deletion arrives when the winner has set its marker, and still has its record. */
    @Test
    void aLateDeletionIsTakenBackOnceTheWinnerHasEnded() throws IOException {
        overwrite(CALM, "", OLD);
        CompletableFuture<Void> hasMarked = new CompletableFuture<>();
        CompletableFuture<Void> mayEnd = new CompletableFuture<>();
        Hook second = request -> {
            if (visible().equals(FAST) && Files.exists(out.resolve("_SUCCESS"))) {
                hasMarked.complete(null);
                mayEnd.join();
            }
        };
        FutureTask<Throwable> winner = new FutureTask<>(() -> catchThrowable(() -> overwrite(second, "", FAST)));
        Hook first = request -> {
            if (request.equals("delete _SUCCESS")) {
                new Thread(winner).start();
                hasMarked.join();
            }
        };
        FutureTask<Throwable> loser = new FutureTask<>(() -> catchThrowable(() -> overwrite(first, "", SLOW)));

        PausingBucket.runUntilItWaits(new Thread(loser));
        mayEnd.complete(null);

        assertThat(winner).succeedsWithin(Duration.ofMinutes(2)).isNull();
        assertThat(loser).succeedsWithin(Duration.ofMinutes(2)).isNotNull();
        assertThat(out.resolve("_SUCCESS")).exists();
    }

    @Test
    void aJobThatFailsDoesNotMarkAFolderThatSparksOverwriteHasEmptied() throws IOException {
        overwrite(CALM, "", OLD);
        Hook sparksOverwrite = request -> {
            if (request.startsWith("rename part-")) {
                FileUtil.fullyDeleteContents(out.toFile());
            }
        };

        assertThatThrownBy(() -> overwrite(sparksOverwrite, "", SLOW)).hasMessageContaining("[COMMIT_UNKNOWN]");
        assertThat(out.resolve("_SUCCESS")).doesNotExist();
    }

    @Test
    void anOverwriteThatIsRefusedFencesNobody() throws IOException {
        Output loser = new CommitterOutput(client(CALM), PausingBucket.path(out), REPLACE_ALL, "");
        Baseline submitted = loser.baseline();
        List<Throwable> refusals = new ArrayList<>();
        Hook winner = request -> {
            if (refusals.isEmpty() && !visible().isEmpty()) {
                refusals.add(catchThrowable(() -> commit(loser, "any", OVERWRITE, SLOW, step -> {
                    if (loser.isComparedAt(step)) {
                        loser.requireReplaceable(submitted, List.of());
                    }
                })));
            }
        };

        overwrite(winner, "", FAST);

        assertThat(refusals.get(0)).hasMessageContaining("[OUTPUT_EXISTS]");
        assertThat(visible()).isEqualTo(FAST);
    }

    /** The first goes on once the second waits for it, or has ended. */
    @Test
    void anAppendWaitsForOneWithOtherConstants() throws IOException {
        FutureTask<Throwable> second = new FutureTask<>(() -> catchThrowable(() -> appendDay(CALM, "tue", FAST)));
        Thread thread = new Thread(second);
        Hook first = request -> {
            if (request.startsWith("rename") && thread.getState() == Thread.State.NEW) {
                PausingBucket.runUntilItWaits(thread);
            }
        };

        appendDay(first, "mon", SLOW);

        assertThat(second).succeedsWithin(Duration.ofMinutes(2)).isNull();
        assertThat(visible()).isEqualTo(both(FAST, SLOW));
    }

    /** It stands in for the magic committer: a fence does not reach its files. */
    public static final class Magic extends PathOutputCommitterFactory {
        static Configuration client(Hook hook, String workFolder) {
            Configuration hadoop = PausingBucket.client(hook);
            hadoop.set(COMMITTER_FACTORY_CLASS, Magic.class.getName());
            hadoop.set("magic.folder", workFolder);
            return hadoop;
        }

        @Override
        public PathOutputCommitter createOutputCommitter(org.apache.hadoop.fs.Path root, TaskAttemptContext task)
                throws IOException {
            org.apache.hadoop.fs.Path magic =
                    new org.apache.hadoop.fs.Path(root, task.getConfiguration().get("magic.folder"));
            return new FileOutputCommitter(root, task) {
                @Override
                public org.apache.hadoop.fs.Path getWorkPath() {
                    return new org.apache.hadoop.fs.Path(magic, "job-1/" + task.getTaskAttemptID());
                }

                @Override
                public void commitTask(TaskAttemptContext context) throws IOException {
                    commitTask(context, getWorkPath());
                }

                @Override
                public void commitJob(JobContext job) throws IOException {
                    magic.getFileSystem(job.getConfiguration()).delete(magic, true);
                }
            };
        }
    }

    @Test
    void aWriteLeavesTheUnfinishedFilesInASharedMagicFolder() throws IOException {
        Path unfinished = put("__magic/job-2/task_1.pendingset");

        append(Magic.client(CALM, "__magic"), FAST);

        assertThat(visible()).isEqualTo(FAST);
        assertThat(unfinished).exists();
    }

    /** The append's files arrive after the overwrite has fenced it and listed the folder. */
    @Test
    void anAppendDoesNotSucceedIfAnOverwriteIsAboutToDeleteItsFiles() throws IOException {
        CompletableFuture<Void> hasListed = new CompletableFuture<>();
        CompletableFuture<Void> appendHasEnded = new CompletableFuture<>();
        Hook second = request -> {
            if (request.startsWith("rename")) {
                hasListed.complete(null);
                appendHasEnded.join();
            }
        };
        FutureTask<Throwable> winner = new FutureTask<>(() -> catchThrowable(() -> overwrite(second, "day=1", FAST)));
        Hook first = request -> {
            if (request.startsWith("rename") && !hasListed.isDone()) {
                new Thread(winner).start();
                hasListed.join();
            }
        };

        Throwable failure = catchThrowable(() -> append(Magic.client(first, "__magic_uploads"), SLOW));
        appendHasEnded.complete(null);

        assertThat(winner).succeedsWithin(Duration.ofMinutes(2)).isNull();
        assertThat(visible()).isEqualTo(FAST);
        assertThat(failure).hasMessageContaining("[COMMIT_UNKNOWN]");
    }

    @Test
    void aLateRequestLeavesTheWinnersMarker() throws IOException {
        overwrite(CALM, "", OLD);
        Hook late = request -> {
            if (request.equals("delete _SUCCESS")) {
                overwrite(CALM, "", FAST);
            }
        };

        Throwable unused = catchThrowable(() -> overwrite(late, "", SLOW));

        assertThat(out.resolve("_SUCCESS")).exists();
    }

    private void addOnce(Hook hook, List<String> rows, List<List<String>> committed) {
        Configuration hadoop = client(hook);
        hadoop.set(CommitterFolder.PATIENCE, "1ms");
        Statement statement = new Statement(
                files -> List.of(), folders -> Optional.of(Statement.Digest.ofName("same")), Optional.empty());
        Output output = new CommitterOutput(hadoop, PausingBucket.path(out), statement, "", true);
        Throwable unused = catchThrowable(() -> {
            commit(output, "any", KEEP, rows);
            committed.add(rows);
        });
    }

    private void overwrite(Hook hook, String folder, List<String> contents) throws IOException {
        write(hook, new Statement(files -> List.of(folder), folders -> Optional.empty(), Optional.empty()), contents);
    }

    private void append(Hook hook, List<String> contents) throws IOException {
        Statement.Digest digest = Statement.Digest.ofRows("rows" + contents.size());
        write(hook, new Statement(files -> List.of(), folders -> Optional.of(digest), Optional.empty()), contents);
    }

    private void append(Configuration hadoop, List<String> contents) throws IOException {
        Statement append = new Statement(files -> List.of(), folders -> Optional.empty(), Optional.empty());
        commit(new CommitterOutput(hadoop, PausingBucket.path(out), append, ""), "any", OVERWRITE, contents);
    }

    private void write(Hook hook, Statement statement, List<String> contents) throws IOException {
        commit(new CommitterOutput(client(hook), PausingBucket.path(out), statement, ""), "any", OVERWRITE, contents);
    }

    private Committed join(Hook hook, String job) throws IOException {
        return commit(
                new ObjectStoreOutput(client(hook), PausingBucket.path(out)), job, KEEP, List.of(" " + job, " " + job));
    }

    private void replace(Hook hook, String job) throws IOException {
        commit(new ObjectStoreOutput(client(hook), PausingBucket.path(out)), job, OVERWRITE, List.of(" " + job));
    }

    private void appendDay(Hook hook, String day, List<String> contents) throws IOException {
        Statement.Digest digest = Statement.Digest.ofRows(day);
        write(hook, new Statement(files -> List.of(), folders -> Optional.of(digest), Optional.empty()), contents);
    }

    private Hook dyingAfterALateDeletionOf(String name) {
        return request -> {
            failIf(visible().contains(" fast"));
            if (request.equals("delete " + name)) {
                replace(CALM, "fast");
            }
        };
    }

    private Hook dyingAfterOneFile() {
        return request -> failIf(visible().stream().anyMatch(FAST::contains));
    }

    private Path put(String name) throws IOException {
        Files.createDirectories(out.resolve(name).getParent());
        return Files.writeString(out.resolve(name), "other");
    }

    private List<String> visible() throws IOException {
        return PausingBucket.visible(out);
    }

    private static List<String> both(List<String> some, List<String> others) {
        return Stream.concat(some.stream(), others.stream()).sorted().toList();
    }

    private static void failIf(boolean unreachable) throws IOException {
        if (unreachable) {
            throw new IOException("Connection refused");
        }
    }
}
