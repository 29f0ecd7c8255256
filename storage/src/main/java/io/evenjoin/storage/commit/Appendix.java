package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/**
 * A result that is added to a folder which exists. No file system can add many files in one step, so this is <b>not</b>
 * all or nothing. It comes as near as it can: the result is committed as a hidden folder, whole and durable, and only
 * then moves up, by as few renames as there can be. If all of it lies in one new partition folder, that is one.
 *
 * <pre>
 *   OUT/.appending-ID/day=1/part-7  -->  OUT/day=1/part-7       day=1 exists: file by file
 *   OUT/.appending-ID/day=2/        -->  OUT/day=2/             day=2 is new: all at once
 * </pre>
 *
 * After a crash each file is in one of its two places, so that moving the rest up completes the append.
 */
public final class Appendix implements Output {
    private static final String HIDDEN = ".appending";

    private final Destination whole;
    private final Destination inside;

    /** @param inside any folder directly in the whole */
    Appendix(Destination whole, Destination inside) {
        this.whole = whole;
        this.inside = inside;
    }

    public static Appendix to(Configuration hadoop, String out) {
        return new Appendix(Destination.of(hadoop, out), Destination.of(hadoop, out + "/" + HIDDEN));
    }

    public static EvenJoinException unfinished(Object out, Exception failure) {
        return new EvenJoinException(
                ErrorCode.COMMIT_UNKNOWN,
                "Only part of the result may have been appended to " + out + ".",
                "Do not just run it again. Move any Parquet files in its " + HIDDEN + "-* folder up to the same paths.",
                failure);
    }

    @Override
    public void requireApartFrom(Collection<Path> inputs) {
        whole.requireApartFrom(inputs);
    }

    @Override
    public Optional<Committed> preview(Job job, IfExists ifExists) {
        return Optional.empty();
    }

    @Override
    public Admission admit(Job job, IfExists ifExists) {
        Destination hidden = inside.sibling(HIDDEN + "-" + UUID.randomUUID());
        return new Pending(hidden, (PendingCommit) hidden.admit(job, IfExists.KEEP));
    }

    @Override
    public boolean answers() {
        return inside.answers();
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return inside.freeBytes(wantedBytes);
    }

    @Override
    public String toString() {
        return whole.toString();
    }

    private final class Pending implements PendingCommit {
        private final Destination hidden;
        private final PendingCommit commit;

        Pending(Destination hidden, PendingCommit commit) {
            this.hidden = hidden;
            this.commit = commit;
        }

        @Override
        public StagingArea staging() {
            return commit.staging();
        }

        @Override
        public Committed publish(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
            Committed committed = publishHidden(files, report, steps);
            try {
                moveUp("");
                hidden.store().rename(hidden.name() + "/" + Commit.SUCCESS_MARKER, Commit.SUCCESS_MARKER);
                hidden.store().delete(hidden.name());
            } catch (IOException
                    | RuntimeException e) { // Any other error would start the job over, and add rows twice.
                throw unfinished(whole, e);
            }
            return committed;
        }

        /** @param folder within the result, ending in a slash unless it is the result's own */
        private void moveUp(String folder) throws IOException {
            Store store = hidden.store();
            String from = hidden.name() + "/" + folder;
            for (Store.Entry entry : store.list(from).orElseThrow(() -> new IOException(from + " is gone"))) {
                String path = folder + entry.name();
                if (entry.folder()) {
                    if (store.exists(path) || !store.rename(from + entry.name(), path)) {
                        moveUp(path + "/");
                    }
                } else if (FileKind.PLAIN.matches(entry.name()) && !store.rename(from + entry.name(), path)) {
                    throw new IOException("Could not move " + path + " into place");
                }
            }
            store.force(folder);
        }

        private Committed publishHidden(List<DataFile> files, JoinReport report, Consumer<CommitStep> steps) {
            try {
                return commit.publish(files, report, steps);
            } catch (EvenJoinException e) {
                throw e.code() != ErrorCode.COMMIT_UNKNOWN
                        ? e
                        : new EvenJoinException(
                                ErrorCode.JOB_FAILED,
                                "Nothing was appended to " + whole + ".",
                                "Run it again, and remove " + hidden + " if it exists.",
                                e);
            }
        }

        @Override
        public void close() {
            commit.close();
        }
    }
}
