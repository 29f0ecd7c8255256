package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Location;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.hadoop.fs.Path;

/** The entries of a run id that concern one target, and what has become of their jobs. */
record TargetEntries(RunRecord record, String partition, OldRuns old) {

    /** Those in the record. There are several only while drivers race, or if version 0.4 has written them. */
    List<RunEntry> current() throws IOException {
        return within(record.entries());
    }

    /** The same, or else those that only an earlier version would have made. */
    List<RunEntry> asRecorded() throws IOException {
        return orElseOld(current());
    }

    /** The target's one entry, once no job can change what it shows. Waits for a job that is committing. */
    Optional<RunEntry> settled() throws IOException {
        old.requireNoNotes();
        target().recover();
        List<RunEntry> open = fenced();
        List<VoidJob> proofs = open.stream().allMatch(RunEntry::isDone) ? List.of() : target().voidJobs();
        List<RunEntry> left = new ArrayList<>();
        for (RunEntry entry : open) {
            Optional<VoidJob> proof = proofs.stream()
                    .filter(found -> !entry.isDone() && found.job().equals(entry.job()))
                    .findFirst();
            if (proof.isPresent()) {
                record.remove(entry);
                proof.get().delete();
            } else if (!entry.isDone() && !target().isInterrupted(entry) && target().shows(entry)) {
                target().force();
                record.markDone(entry);
                left.add(entry.done());
            } else if (entry.isDone()
                    || record.entries().stream().anyMatch(now -> now.job().equals(entry.job()))) {
                // Otherwise another retry has been quicker to use the proof.
                left.add(entry);
            }
        }
        return theOnly(orElseOld(left));
    }

    /** Deletes the proofs of this write's jobs that have no entry, as after a crash between their manifest and their entry. */
    void deleteNeedlessProofs(String name) throws IOException {
        List<VoidJob> proofs =
                target().voidJobs().stream().filter(job -> job.isOfRun(name)).toList();
        List<RunEntry> entries = proofs.isEmpty() ? List.of() : record.entries();
        for (VoidJob proof : proofs) {
            if (entries.stream()
                    .allMatch(entry -> entry.isDone() || !entry.job().equals(proof.job()))) {
                proof.delete();
            }
        }
    }

    /** A write can name a partition by its path or by a PARTITION clause, and each way has a record of its own. */
    void requireNoneUnderAnotherPath() throws IOException {
        Path whole = partition.isEmpty() ? record.root() : Location.child(record.root(), partition);
        Path table = RunRecord.tableOf(record.root());
        String below = "";
        for (Path folder = whole; folder.depth() >= table.depth(); folder = folder.getParent()) {
            if (folder.depth() != record.root().depth()) {
                RunRecord other = RunRecord.of(record.hadoop(), folder, record.runId());
                String rest = below;
                if (other.entries().stream().anyMatch(entry -> entry.touches(rest))) {
                    throw other.ambiguous(
                            "which overlaps " + whole,
                            "If this is the retry, name the target as that write did. Otherwise give it a run id of its own.");
                }
            }
            below = below.isEmpty() ? folder.getName() : folder.getName() + "/" + below;
        }
    }

    private List<RunEntry> fenced() throws IOException {
        Set<String> fenced = new HashSet<>();
        while (true) {
            List<RunEntry> entries = current();
            List<RunEntry> open = entries.stream()
                    .filter(entry -> !entry.isDone() && !fenced.contains(entry.job()))
                    .toList();
            if (open.isEmpty()) {
                return entries;
            }
            for (RunEntry entry : open) {
                if (target().outlast(entry, record)) {
                    fenced.add(entry.job());
                }
            }
        }
    }

    /**
     * Of several entries of this version, any that is done or interrupted stands for the write. A driver may have died before
     * it took its own back, and a write without a partition touches those of all partitions.
     */
    private Optional<RunEntry> theOnly(List<RunEntry> entries) throws IOException {
        if (entries.size() > 1
                && entries.stream().allMatch(entry -> entry.kind().isEmpty())) {
            throw record.ambiguous(
                    "more than once, with an earlier version of evenjoin",
                    "Finish that run with that version. If this is another load, give it a run id of its own.");
        }
        for (RunEntry entry : entries.size() > 1 ? entries : List.<RunEntry>of()) {
            if (target().isInterrupted(entry)) {
                return Optional.of(entry);
            }
        }
        return entries.stream()
                .min(Comparator.comparing((RunEntry entry) -> entry.kind().isEmpty())
                        .thenComparing(entry -> !entry.isDone()));
    }

    private List<RunEntry> orElseOld(List<RunEntry> entries) throws IOException {
        if (!entries.isEmpty()) {
            return entries;
        }
        Set<String> jobs = new HashSet<>();
        return within(old.entries()).stream()
                .filter(entry -> jobs.add(entry.job()))
                .toList();
    }

    private List<RunEntry> within(List<RunEntry> entries) {
        return entries.stream().filter(entry -> entry.touches(partition)).toList();
    }

    private RunTarget target() {
        return old.target();
    }
}
