package io.evenjoin.spark.sharing;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.result.Candidates;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.result.RowKind;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.shim.ExecutorState;
import io.evenjoin.storage.parquet.DataFile;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The sink of one task of a shared join. A job that fails in it has no entry in its result, and the others go on. */
@SuppressWarnings("NonApiType") // A task result must be serialisable.
final class SharedSink implements OutputSink<SharedSink.Result> {
    /** A job's files, and how many rows it was given for them. */
    record Written(ArrayList<DataFile> files, long rows) implements Serializable {}

    /**
     * @param widestRows the rows of the widest join's own result
     * @param narrowerOutput that of all narrower joins, which is load of the worker too
     */
    record Result(String worker, long widestRows, Volume narrowerOutput, HashMap<Integer, Written> byJob)
            implements Serializable {}

    record Factory(List<JobOutput> jobs, List<NarrowerJoin.Spec> narrowerJoins, JoinType widest, Tuning tuning)
            implements SinkFactory<Result> {
        @Override
        public SharedSink open(String attemptName, long memoryBytes) {
            return new SharedSink(this, attemptName, memoryBytes);
        }
    }

    /** The jobs that have the rows of one join. {@code narrower} is null for the widest. */
    private record Branch(NarrowerJoin narrower, JobWriters writers, Isolation isolation) {}

    private final JoinType widest;
    private final List<Branch> branches = new ArrayList<>();
    private long widestRows;
    private Volume narrowerOutput = Volume.NONE;

    private SharedSink(Factory plan, String attemptName, long memoryBytes) {
        widest = plan.widest();
        Map<Integer, List<JobOutput>> byJoin =
                plan.jobs().stream().collect(Collectors.groupingBy(JobOutput::narrowerJoin));
        long bytesEach = memoryBytes
                / byJoin.values().stream().mapToInt(JobWriters::memoryShares).sum();
        byJoin.forEach((index, jobs) -> {
            JobWriters writers =
                    new JobWriters(jobs, attemptName, bytesEach, plan.tuning().batchRows());
            Set<RowKind> kinds =
                    jobs.stream().flatMap(job -> job.kinds().stream()).collect(Collectors.toSet());
            NarrowerJoin narrower = index < 0
                    ? null
                    : new NarrowerJoin(plan.narrowerJoins().get(index), index, plan.tuning(), kinds, (kind, rows) -> {
                        narrowerOutput = narrowerOutput.plus(new Volume((double) rows.rows(), rows.bytes()));
                        writers.accept(kind, rows);
                    });
            branches.add(new Branch(narrower, writers, new Isolation()));
        });
    }

    @Override
    public void accept(OutputBatch output) {
        widestRows += output instanceof Candidates ? 0 : output.rows();
        for (Branch branch : branches) {
            if (output instanceof Candidates candidates && branch.narrower() != null) {
                branch.isolation().execute(() -> branch.narrower().accept(candidates));
            } else if (!(output instanceof Candidates) && branch.narrower() == null) {
                branch.isolation().execute(() -> branch.writers().accept(RowKind.of(widest, output), output));
            }
        }
    }

    /** All files begin to close before any is waited for. */
    @Override
    public Result finish() {
        HashMap<Integer, Written> byJob = new HashMap<>();
        branches.forEach(branch -> branch.isolation().execute(branch.writers()::flush));
        branches.forEach(branch -> branch.isolation()
                .execute(() -> branch.writers().finish((job, files) -> byJob.put(job.index(), files))));
        return new Result(ExecutorState.self().name(), widestRows, narrowerOutput, byJob);
    }

    @Override
    public void close() {
        branches.forEach(branch -> branch.writers().close());
    }
}
