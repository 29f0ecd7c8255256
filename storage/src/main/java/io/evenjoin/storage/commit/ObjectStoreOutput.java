package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinReport;
import io.evenjoin.storage.parquet.DataFile;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.commons.lang3.function.Failable;
import org.apache.commons.lang3.function.FailableSupplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;

/**
 * The command line's output folder on an object store. A {@link CommitterCommit} makes its files appear one by one, so
 * readers must wait for {@code _SUCCESS}. This adds the manifest, so that running a command again settles its outcome,
 * as it does on HDFS.
 *
 * <pre>
 *   _pending-JOB --> _SUCCESS goes --> new files appear --> old files go --> _manifest.json --> _SUCCESS --> _pending-JOB goes
 *   `------------- after a crash, _pending-JOB lets the same job replace the files that it lists ----------'
 * </pre>
 *
 * There is no lock. Of two jobs that commit to one folder at the same moment, both may fail ({@link CommitterOverwrite}).
 */
public record ObjectStoreOutput(Configuration hadoop, Path root) implements Output {
    /** Whether the path is that of a folder in a bucket of S3, Google's store or Azure's. */
    public static boolean holds(String path) {
        return path.matches("(s3a?|gs|abfss?)://[^/]+/+[^/].*");
    }

    @Override
    public void requireNoOverlap(Collection<Path> inputs) {
        for (Path input : inputs) {
            if (contains(input, root) || contains(root, input)) {
                throw FolderOutput.overlap(root, input);
            }
        }
    }

    @Override
    public Optional<Committed> preview(JobDescription job, IfExists ifExists) {
        committer(files -> {}).preview(job, ifExists);
        return list().check(job, ifExists);
    }

    @Override
    public Baseline baseline() {
        return new SeenFiles(hadoop, root).addTo(Baseline.of(list().content()));
    }

    @Override
    public void requireReplaceable(Baseline submitted, List<DataFile> written) {
        new SeenFiles(hadoop, root).requireNoneRewritten(submitted);
    }

    @Override
    public BeginResult begin(JobDescription job, IfExists ifExists) {
        Optional<Committed> earlier = preview(job, ifExists);
        return earlier.isPresent() ? earlier.get() : new Commit(job, ifExists);
    }

    @Override
    public boolean isReachable() {
        return committer(files -> {}).isReachable();
    }

    @Override
    public long freeBytes(long wantedBytes) {
        return Long.MAX_VALUE;
    }

    @Override
    public String toString() {
        return root.toString();
    }

    Optional<Manifest> manifest() {
        return list().committed();
    }

    private ObjectStoreListing list() {
        try {
            return ObjectStoreListing.of(root.getFileSystem(hadoop), root);
        } catch (IOException e) {
            throw StorageFailure.opening(root, e);
        }
    }

    private CommitterOutput committer(Consumer<List<DataFile>> beforeSuccess) {
        Statement replaceAll = new Statement(files -> List.of(""), any -> Optional.empty(), Optional.of(beforeSuccess));
        return new CommitterOutput(hadoop, root, replaceAll, "");
    }

    private static boolean contains(Path folder, Path path) {
        return prefixOf(path).startsWith(prefixOf(folder));
    }

    /** S3's schemes all name the same objects. */
    private static String prefixOf(Path folder) {
        return (folder.isRoot() ? folder.toString() : folder + "/").replaceFirst("^s3[an]:", "s3:");
    }

    private final class Commit implements PendingCommit {
        private final JobDescription job;
        private final ObjectStoreListing atStart = list();
        private final PendingCommit files;
        private Manifest manifest;

        Commit(JobDescription job, IfExists ifExists) {
            this.job = job;
            atStart.check(job, ifExists);
            files = (PendingCommit) committer(written -> moveManifestIn()).begin(job, ifExists);
        }

        @Override
        public StagingArea staging() {
            return files.staging();
        }

        @Override
        public Committed publish(List<DataFile> written, JoinReport report, Consumer<CommitStep> steps) {
            manifest = Manifest.of(((CommitterStaging) staging()).jobId(), job, written, report);
            PendingMarker marker = new PendingMarker(manifest, atStart.names());
            try {
                // The first check spares a job that is committing. The second counts, since others are fenced by then.
                requireUnchanged();
                files.publish(written, report, step -> {
                    if (step == CommitStep.STAGED) {
                        Failable.run(() -> folder().stage(manifest.jobId(), Manifest.FILE_NAME, manifest.toJson()));
                    } else if (step == CommitStep.CHECKED) {
                        steps.accept(step);
                        requireUnchanged();
                        write(marker.name(), marker::toJson);
                    }
                });
            } catch (EvenJoinException failure) {
                if (failure.code() == ErrorCode.COMMIT_UNKNOWN) {
                    throw failure;
                }
                return winnersResult(marker).orElseThrow(() -> failure);
            }
            try {
                requireCommitted();
                retire(marker);
            } catch (IOException | RuntimeException failure) {
                throw StorageFailure.unknown(root, failure);
            }
            steps.accept(CommitStep.PUBLISHED);
            return new Committed(manifest, false);
        }

        @Override
        public void close() {
            files.close();
        }

        private void requireUnchanged() {
            if (!list().equals(atStart)) {
                throw concurrentWriter();
            }
        }

        /** For a job that has changed nothing: the result of another run of it, if that has won. Throws if another job has. */
        private Optional<Committed> winnersResult(PendingMarker marker) {
            try {
                delete(marker.name());
            } catch (IOException unreachable) {
                return Optional.empty();
            }
            ObjectStoreListing now = list();
            return now.equals(atStart) ? Optional.empty() : now.check(job, IfExists.KEEP);
        }

        /**
         * A job that was committing here may yet delete {@code _manifest.json} or {@code _SUCCESS}, by a request that no fence
         * stops. So this one then keeps its marker, as a copy of its manifest.
         */
        private void retire(PendingMarker marker) throws IOException {
            if (atStart.pending().isEmpty()) {
                delete(marker.name());
            } else {
                write(marker.name(), new PendingMarker(manifest, List.of())::toJson);
            }
        }

        private void moveManifestIn() {
            if (!Failable.get(() -> folder().moveIn(manifest.jobId(), Manifest.FILE_NAME))) {
                throw concurrentWriter();
            }
        }

        private void requireCommitted() {
            if (!list().committed().map(Manifest::jobId).equals(Optional.of(manifest.jobId()))) {
                throw concurrentWriter();
            }
        }

        private CommitterFolder folder() throws IOException {
            return new CommitterFolder(root.getFileSystem(hadoop), root);
        }

        private void write(String name, FailableSupplier<byte[], IOException> content) {
            try (OutputStream file = root.getFileSystem(hadoop).create(new Path(root, name))) {
                file.write(content.get());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        private void delete(String name) throws IOException {
            root.getFileSystem(hadoop).delete(new Path(root, name), false);
        }

        private EvenJoinException concurrentWriter() {
            return new EvenJoinException(
                    ErrorCode.JOB_FAILED, "Another job is writing to " + root + ".", "Run this one again after it.");
        }
    }
}
