package io.evenjoin.storage.commit;

import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * An append, or an overwrite of partitions, to a folder that does not exist yet. It creates the folder by one rename, as a
 * {@link FolderCommit} does. If another writer has created it meanwhile, the staging directory moves inside, and the job
 * goes on as an {@link InPlaceCommit}.
 */
final class FirstCommit implements PendingCommit {
    private final InPlaceOutput output;
    private final Statement statement;
    private final FolderCommit whole;
    private Optional<InPlaceCommit> inPlace = Optional.empty();

    FirstCommit(InPlaceOutput output, Statement statement, FolderCommit whole) {
        this.output = output;
        this.statement = statement;
        this.whole = whole;
    }

    @Override
    public StagingArea staging() {
        return whole.staging();
    }

    @Override
    public Optional<ProgressLog> resume(WorkId work) {
        return whole.resume(work);
    }

    @Override
    public void discardProgress() {
        whole.discardProgress();
    }

    @Override
    public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
        try {
            StagedResult staged = whole.staged();
            // Later loads will add files that the manifest lacks.
            Manifest manifest = staged.complete(files, report, Manifest.HIDDEN_NAME, steps);
            if (whole.createIfAbsent(steps)) {
                announce(files);
                steps.accept(CommitStep.PUBLISHED);
                return new Committed(manifest, false);
            }
            output.recover();
            inPlace = Optional.of(new InPlaceCommit(output, statement, staged.moveTo(output.stagingOutput())));
            return inPlace.get().publishStaged(manifest, files, steps);
        } catch (IOException e) {
            throw StorageFailure.committing(output, e);
        }
    }

    @Override
    public void close() {
        inPlace.ifPresent(InPlaceCommit::close);
        whole.close();
    }

    private void announce(List<DataFile> files) {
        try {
            statement.catalog().ifPresent(catalog -> catalog.accept(files));
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            throw InPlaceOutput.unknown(output, failure);
        }
    }
}
