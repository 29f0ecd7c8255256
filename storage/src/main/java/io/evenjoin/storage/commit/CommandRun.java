package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** The run id of a command that writes a whole folder, and is known by its {@link JobDescription} rather than by a plan. */
public record CommandRun(Configuration hadoop, String out, Choice choice) {
    /** The folder, in which each job takes effect once for its run id. */
    public Output output() {
        if (ObjectStoreOutput.holds(out)) {
            throw new EvenJoinException(
                    ErrorCode.UNSUPPORTED_WRITE,
                    "This join has a run id, but a folder on an object store cannot keep one. It has written nothing.",
                    "Leave the id out: the same command on the same inputs still takes effect once. Or write to an Iceberg table, with --out-table.");
        }
        Output folder = Output.folder(hadoop, out);
        return new RecordedOutput(folder, folder::preview, (job, ifExists) -> begin(folder, job, ifExists));
    }

    private BeginResult begin(Output folder, JobDescription job, IfExists ifExists) {
        RunRecord record = RunRecord.of(hadoop, new Path(out), job.options().get(JobDescription.RUN_ID));
        WriteKind kind = new WriteKind("", WriteKind.Mode.COMMAND, RunRecord.hash(job.command()));
        RunWrite run = new RunWrite(record, kind, files -> List.of(""), choice, Optional.empty());
        // A folder that the command may not replace gets that error, and not a question about the run.
        boolean isThere = folder.preview(job, ifExists).isPresent();
        Optional<Committed> earlier =
                earlierResult(record, run, job).or(() -> isThere ? Optional.empty() : resultOfVersion03(record, job));
        return earlier.isPresent()
                ? earlier.get()
                : run.recording(folder.begin(job, ifExists), () -> earlierResult(record, run, job));
    }

    /** That version has left no record. Its result may be that of this job, described otherwise. */
    private Optional<Committed> resultOfVersion03(RunRecord record, JobDescription job) {
        String runId = job.options().get(JobDescription.RUN_ID);
        Optional<Manifest> result = Manifest.find(hadoop, new Path(out))
                .filter(old -> old.revision() <= 2 && choice != Choice.KEEP)
                .filter(old -> runId.equals(old.options().get(JobDescription.RUN_ID)));
        if (result.isPresent() && choice != Choice.COMPLETE) {
            throw record.ambiguous(
                    "with an earlier version of evenjoin, which has recorded other options or tables",
                    "If this is its retry, run it once with " + RerunPolicy.SETTING
                            + " set to complete. To replace that result, give it a run id of its own.");
        }
        return result.map(old -> new Committed(old, true));
    }

    /** A command reports its result's manifest, so it cannot succeed once that is gone. */
    private Optional<Committed> earlierResult(RunRecord record, RunWrite run, JobDescription job) {
        return run.decide()
                .map(files -> Manifest.find(hadoop, new Path(out))
                        .filter(result -> result.files().stream()
                                .map(DataFile::name)
                                .toList()
                                .equals(files))
                        .filter(result -> choice == Choice.COMPLETE
                                || job.differenceFrom(result.job()).isEmpty())
                        .map(result -> new Committed(result, true))
                        .orElseThrow(() -> record.ambiguous(
                                "and the folder does not hold this command's result",
                                "Leave the command out. To replace what is there now, give it a run id of its own.")));
    }
}
