package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.fs.FileStatus;

/**
 * Reads what versions 0.3 and 0.4 have stored of a run id, apart from the entries in its {@link RunRecord}.
 *
 * @param shape begins the names that version 0.3 gave the writes of this statement under this id. Empty for a command.
 */
record OldRuns(RunRecord record, RunTarget target, Optional<String> shape) {
    /** Version 0.4 left a copy of each entry inside the folder, named PREFIX-RUN-JOB. It went along when that was moved. */
    static final String RECEIPT = ".evenjoin-write-";

    private static final String RECEIPT_OF_03 = ".evenjoin-";

    /** Throws if version 0.4 has noted a command, or a deletion of the run's own files. Only that version can judge them. */
    void requireNoNotes() throws IOException {
        for (RunRecord place : List.of(record, record.insideItsFolder())) {
            if (place.names().stream().anyMatch(name -> name.matches(".*\\.(command|cleared|trimmed-.*)"))) {
                throw record.ambiguous(
                        "by a command that evenjoin 0.4 has noted",
                        "Finish that run with evenjoin 0.4. If this is another load, give it a run id of its own.");
            }
        }
    }

    List<RunEntry> entries() throws IOException {
        List<RunEntry> found = new ArrayList<>(record.insideItsFolder().entries());
        CommitterFolder folder = target.folder();
        String ofRun = RECEIPT + RunRecord.hash(record.runId()) + "-";
        for (FileStatus receipt : folder.records(RECEIPT_OF_03)) {
            String name = receipt.getPath().getName();
            if (name.startsWith(ofRun)) {
                String json = String.join("\n", folder.read(receipt.getPath()).orElse(List.of()));
                StoredRunEntry.parse(json.getBytes(UTF_8))
                        .ifPresent(stored -> found.add(stored.live(CommitterFolder.jobOf(receipt.getPath()), true)));
            } else if (isOfThisRun(name.substring(RECEIPT_OF_03.length()))) {
                folder.read(receipt.getPath())
                        .ifPresent(files -> found.add(of03(name.substring(RECEIPT_OF_03.length()), files, List.of())));
            }
        }
        Optional<Manifest> whole =
                shape.isEmpty() ? Optional.empty() : target.output().manifest();
        for (Manifest result : whole.filter(old -> old.revision() <= 2).stream().toList()) {
            String name = result.options().getOrDefault(JobDescription.RUN_ID, "");
            if (isOfThisRun(name)) {
                target.force();
                found.add(of03(name, result.files().stream().map(DataFile::name).toList(), List.of("")));
            }
        }
        return found;
    }

    /** The name of an interrupted commit of version 0.3, which wrote no entry beforehand. */
    Optional<String> interruptedName() throws IOException {
        return target.namesOfMoves().stream().filter(this::isOfThisRun).findFirst();
    }

    private boolean isOfThisRun(String name) {
        return shape.filter(name::startsWith).isPresent();
    }

    private static RunEntry of03(String name, List<String> files, List<String> replaced) {
        return new RunEntry(name, name, Optional.empty(), files, replaced, true);
    }
}
