package io.evenjoin.storage.commit;

import io.evenjoin.storage.commit.RerunPolicy.Choice;
import io.evenjoin.storage.parquet.DataFile;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/** The run id of a command that writes a whole folder, and is known by its {@link JobDescription} rather than by a plan. */
public record CommandRun(Configuration hadoop, String out, Choice choice) {
    /** A command leaves no receipt, since its manifest has the id. */
    static final String SHAPE = "command";

    /** The folder, in which each job takes effect once for its run id. */
    public Output output() {
        Output folder = Output.folder(hadoop, out);
        return new RecordedOutput(folder, folder::preview, (job, ifExists) -> begin(folder, job, ifExists));
    }

    private BeginResult begin(Output folder, JobDescription job, IfExists ifExists) {
        RunRecord record = new RunRecord(hadoop, new Path(out), job.options().get(JobDescription.RUN_ID));
        String identity = RunRecord.hash(job.command());
        String inputs = job.left().digest() + job.right().digest();
        RunWrite run = new RunWrite(
                record,
                new RunAttempt(),
                new StatementKey(identity, identity, SHAPE, SHAPE, inputs),
                new RunWrite.Effect(false, files -> List.of(""), () -> false, "", Optional.empty(), choice));
        // A folder that the command may not replace gets that error, and not a question about the run.
        boolean isThere = folder.preview(job, ifExists).isPresent();
        Optional<Committed> earlier =
                earlierResult(record, run).or(() -> isThere ? Optional.empty() : resultOfVersion03(record, job));
        return earlier.isPresent()
                ? earlier.get()
                : run.recording(folder.begin(job, ifExists), () -> earlierResult(record, run));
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
    private Optional<Committed> earlierResult(RunRecord record, RunWrite run) {
        return run.decide()
                .map(files -> Manifest.find(hadoop, new Path(out))
                        .filter(result -> result.files().stream()
                                .map(DataFile::name)
                                .toList()
                                .equals(files))
                        .map(result -> new Committed(result, true))
                        .orElseThrow(() -> record.ambiguous(
                                "and another write has replaced its result",
                                "Leave the command out. To replace what is there now, give it a run id of its own.")));
    }
}
