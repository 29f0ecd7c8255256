package io.evenjoin.spark.sharing;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.report.Units;
import io.evenjoin.core.result.RowKind;
import io.evenjoin.core.spec.JoinSpec;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.failure.JobMonitor;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.rows.ValueEncoding;
import io.evenjoin.spark.size.BoundedJoin;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.StagedJoin;
import io.evenjoin.spark.write.StagingSinks;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Concurrently;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the files of several jobs by one join. It commits nothing: each job then checks and publishes its own files,
 * as if it had joined by itself. Nor does it report any job's error. A job for which it has no files must run again,
 * and finds its error then.
 */
public final class SharedWrite {
    private static final Logger LOG = LoggerFactory.getLogger(SharedWrite.class);

    /**
     * Jobs with different conditions do not share a join whose frequent keys have more than this many pairs for each
     * input row. A job that needs few of the pairs is then faster by itself.
     */
    private static final double MAX_PAIRS_PER_ROW = 256;

    /** @param join as the write's request asks for it */
    public record Job(CommittedJoin write, PlannedJoin join, JoinShape shape) {
        /**
         * Whether its column chunks can be encoded once and copied between jobs: it only selects columns, is not
         * partitioned, and has the default codec and size of files.
         */
        public boolean isCopied() {
            return join.projection().steps().isEmpty()
                    && !write.request().partitioning().exists()
                    && write.request().files().canSharePages();
        }
    }

    private final Map<Job, StagedJoin.Begun> begun = new ConcurrentHashMap<>();
    private volatile boolean hasEnded;
    private final WidestJoin ofAll;

    /** Each job's join, with its nested columns in the form that the widest join gives. */
    private final Map<Job, PlannedJoin> asGiven = new HashMap<>();

    private SharedWrite(List<Job> jobs) {
        ofAll = new WidestJoin(jobs.stream().map(Job::shape).toList());
        jobs.forEach(job -> asGiven.put(job, ofAll.asGiven(job.shape(), job.join())));
    }

    /** Returns the files of the jobs that have succeeded so far. The caller must publish or close each. */
    public static Map<Job, StagedJoin> run(List<Job> jobs, JobMonitor monitor, JoinProgress progress) {
        try {
            return monitor.runWriting(
                    jobs.get(0).write().output(),
                    progress,
                    latch ->
                            jobs.get(0).join().inSession(() -> new SharedWrite(jobs).attempt(jobs, monitor, progress)));
        } catch (EvenJoinException failure) {
            LOG.warn("{} jobs give up the join that they share, after {}", jobs.size(), failure.code(), failure);
            return Map.of();
        }
    }

    private Map<Job, StagedJoin> attempt(List<Job> jobs, JobMonitor monitor, JoinProgress progress) {
        Map<Job, StagedJoin> staged = new HashMap<>();
        try {
            for (Optional<RuntimeException> failure : atOnce(jobs, this::begin)) {
                if (failure.isPresent()) {
                    throw failure.get();
                }
            }
            monitor.awaitWorkers();
            if (!begun.isEmpty()) {
                staged.putAll(join(jobs.stream().filter(begun::containsKey).toList(), progress));
            }
            return staged;
        } finally {
            begun.keySet().removeAll(staged.keySet());
            hasEnded = true;
            jobs.forEach(this::closeUnused);
        }
    }

    private void closeUnused(Job job) {
        Optional.ofNullable(begun.remove(job))
                .ifPresent(unused -> unused.commit().close());
    }

    /**
     * Begins a job's commit. A machine's failure is returned and not thrown, so that the caller can wait for the other
     * jobs, and close them all.
     */
    private Optional<RuntimeException> begin(Job job) {
        try {
            job.write().begin(asGiven.get(job)).ifPresent(commit -> begun.put(job, commit));
            // An interrupt ends the attempt's wait for this call.
            if (hasEnded) {
                closeUnused(job);
            }
        } catch (RuntimeException failure) {
            if (JobFailures.blamesOnlyMachines(failure)) {
                return Optional.of(failure);
            }
            LOG.warn("A job cannot begin to write, and does not share its join", failure);
        }
        return Optional.empty();
    }

    /** Makes a call for all jobs in parallel, because on HDFS each takes several round trips and a disk sync. */
    private static <T> List<T> atOnce(List<Job> jobs, Concurrently.FileTask<Job, T> call) {
        return Uncheck.get(() -> Concurrently.map(jobs, call));
    }

    private Map<Job, StagedJoin> join(List<Job> jobs, JoinProgress progress) {
        WidestJoin widest = ofAll.restrictedTo(jobs.stream().map(Job::shape).toList());
        List<NarrowerJoin.Spec> narrowerJoins = widest.narrowerJoins();
        Tuning tuning = jobs.get(0).join().tuning();
        long openFiles = (long) jobs.size() * tuning.cores();
        List<JobOutput> outputs = IntStream.range(0, jobs.size())
                .mapToObj(index -> output(index, jobs.get(index), widest, openFiles))
                .toList();
        JoinOutcome<SharedSink.Result> outcome = bounded(widest.planned(), jobs)
                .run(
                        new SharedSink.Factory(outputs, narrowerJoins, widest.joinType(), tuning),
                        progress,
                        (spec, profile) -> requireWorthwhile(jobs, spec, profile));
        Map<Job, StagedJoin> staged = new HashMap<>();
        for (JobOutput output : outputs) {
            Job job = jobs.get(output.index());
            if (output.narrowerJoin() < 0
                    || narrowerJoins.get(output.narrowerJoin()).errors().isZero()) {
                outcomeOf(output.index(), outcome)
                        .filter(own -> own.report().counts().stored() <= maxRows(job))
                        .ifPresent(own -> staged.put(job, new StagedJoin(begun.get(job), own)));
            }
        }
        return staged;
    }

    private JobOutput output(int index, Job job, WidestJoin widest, long openFiles) {
        StagingSinks sinks = begun.get(job).sinks();
        PlannedJoin own = asGiven.get(job);
        return new JobOutput(
                index,
                widest.narrowerJoinOf(job.shape()),
                job.isCopied(),
                RowKind.of(job.shape().joinType()),
                widest.columnsOf(job.shape()),
                own.layouts().map(layout -> ValueEncoding.columnTypes(layout.computed())),
                own.projection(),
                new StagingSinks(sinks.staging().among(openFiles), sinks.format()));
    }

    /**
     * Puts the widest join under the highest of the jobs' size limits. A job that exceeds its own limit is refused when
     * it runs again by itself.
     */
    private BoundedJoin bounded(PlannedJoin widest, List<Job> jobs) {
        List<Long> room = atOnce(jobs, job -> job.write().output().freeBytes(0));
        Job laxest = Collections.max(
                jobs,
                Comparator.comparingLong(SharedWrite::maxRows).thenComparingLong(job -> room.get(jobs.indexOf(job))));
        return laxest.write().bounded(widest, begun.get(laxest).commit(), widest.sizeEstimator());
    }

    private static long maxRows(Job job) {
        return job.write().request().limit().maxRows().orElse(Long.MAX_VALUE);
    }

    private static void requireWorthwhile(List<Job> jobs, JoinSpec spec, Profile profile) {
        double pairs = profile.keys().stream()
                .mapToDouble(key -> spec.pairs(key.leftRows(), key.rightRows()))
                .sum();
        if (pairs
                        > MAX_PAIRS_PER_ROW
                                * (double)
                                        (profile.rows().left() + profile.rows().right())
                && Groups.byRows(jobs).size() > 1) {
            throw new EvenJoinException(
                    ErrorCode.RESULT_TOO_LARGE,
                    "The widest join has about " + Units.count((long) pairs) + " pairs, and some jobs need far fewer.",
                    "They run apart.");
        }
    }

    /**
     * One job's files and report, or empty if it failed in any task. The report is the widest join's, with the
     * difference in rows counted as added by a projection. So the commit can still reconcile the rows routed with the
     * rows written.
     */
    private static Optional<JoinOutcome<List<DataFile>>> outcomeOf(int job, JoinOutcome<SharedSink.Result> all) {
        List<List<DataFile>> files = new ArrayList<>();
        Map<String, Volume> narrowerOutput = new HashMap<>();
        long addedRows = 0;
        for (SharedSink.Result task : all.taskResults()) {
            SharedSink.Written written = task.byJob().get(job);
            if (written == null) {
                return Optional.empty();
            }
            narrowerOutput.merge(task.worker(), task.narrowerOutput(), Volume::plus);
            files.add(written.files());
            addedRows += written.rows() - task.widestRows();
        }
        return Optional.of(
                new JoinOutcome<>(files, all.report().withProjected(addedRows).withOutput(narrowerOutput)));
    }
}
