package io.evenjoin.cli.batch;

import io.evenjoin.cli.batch.BatchFile.Line;
import io.evenjoin.cli.join.JobOptions;
import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.session.ResultSettings;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.script.Checkpoint;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.script.LineRecord;
import io.evenjoin.spark.write.StagedJoin;
import io.evenjoin.storage.store.Concurrently;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.commons.io.function.Uncheck;

/** A line with the arguments of a join. One that the checkpoint has as done opens no table: it may have changed. */
final class JoinLineWork implements Work {
    private final String out;
    private final LineRecord record;
    private final Footprint footprint;
    private final Optional<JoinJob> job;
    private final Optional<String> ownSetting;
    private volatile Optional<JoinWork> join = Optional.empty();

    JoinLineWork(
            Line line,
            JobOptions options,
            Session session,
            Concurrently.FileTask<InputTable.Source, InputTable> tables,
            Checkpoint checkpoint)
            throws IOException {
        out = options.destination(session);
        ownSetting = ResultSettings.onlyForStatements(session.spark());
        String left = qualified(session, options.definition().left());
        String right = qualified(session, options.definition().right());
        record = new LineRecord(
                checkpoint,
                LineRecord.hash(line.words()),
                () -> List.of(left, right, out, BatchValidator.settingsOf(session.spark())),
                List::of,
                this::footprint,
                this::footprint,
                true);
        record.requireSameAsBegun();
        job = record.isDone() ? Optional.empty() : Optional.of(options.prepare(session, tables, this::beforeCommit));

        List<String> inputs = new ArrayList<>(List.of(withoutSnapshot(left), withoutSnapshot(right)));
        job.ifPresent(found -> found.source().files().roots().forEach(root -> inputs.add(root.toString())));
        inputs.addAll(Footprint.linksIn(left));
        inputs.addAll(Footprint.linksIn(right));
        footprint = new Footprint(inputs, withoutSnapshot(out));
    }

    @Override
    public String out() {
        return out;
    }

    @Override
    public Footprint footprint() {
        return footprint;
    }

    @Override
    public LineRecord record() {
        return record;
    }

    @Override
    public boolean isRecorded() {
        return job.isEmpty();
    }

    @Override
    public boolean changesOnlyCatalog() {
        return false;
    }

    @Override
    public boolean wasCommitted() {
        return isRecorded() || join.filter(JoinWork::wasCommitted).isPresent();
    }

    @Override
    public Optional<JoinWork> join() {
        return join;
    }

    @Override
    public String whyNoJoin() {
        return "";
    }

    @Override
    public void plan() {
        join = job.map(found -> new JoinWork(found, ownSetting));
    }

    /** Any other join can run again, since no line that depends on it has run. */
    @Override
    public void begin() {
        if (!isRecorded()
                && Uncheck.get(record::begun)
                        .filter(before -> !before.equals(ownInputs()))
                        .isPresent()) {
            throw new EvenJoinException(
                    ErrorCode.COMMIT_UNKNOWN,
                    "An earlier run began to commit this line, which replaces its own input, and " + out
                            + " has changed since.",
                    "If the table's history has that commit, make the folder %s.done. Otherwise delete %s.begun."
                            .formatted(record.path(), record.path()));
        }
    }

    @Override
    public Outcome run(JoinProgress progress, AtomicReference<StagedJoin> staged) throws Exception {
        if (isRecorded()) {
            return new Outcome(Optional.empty(), true);
        }
        Outcome outcome = join.orElseThrow().run(progress, staged);
        record.afterCommit(() -> {
            if (outcome.alreadyThere()) {
                beforeCommit();
            }
            record.finish(Optional.empty());
        });
        return outcome;
    }

    private void beforeCommit() {
        Uncheck.run(() -> record.begin(ownInputs()));
    }

    /** A hash of the snapshots that it reads of the table that it replaces. */
    private String ownInputs() {
        Footprint writing = new Footprint(List.of(), withoutSnapshot(out));
        return LineRecord.hash(job.stream()
                .flatMap(
                        found -> List.of(found.request().left(), found.request().right()).stream())
                .filter(input -> writing.changesInputOf(new Footprint(List.of(withoutSnapshot(input)), out)))
                .toList());
    }

    private static String qualified(Session session, String location) throws IOException {
        return IcebergCatalog.holds(location)
                ? location
                : TableFiles.qualified(session.hadoop(), location).toString();
    }

    private static String withoutSnapshot(String location) {
        return IcebergCatalog.holds(location) ? location.replaceFirst("@.*", "") : location;
    }
}
