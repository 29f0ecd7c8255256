package io.evenjoin.iceberg.write;

import io.evenjoin.iceberg.catalog.TablePartition;
import io.evenjoin.storage.commit.InputDescription;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Records the jobs that must not be applied twice to a table or partition: those with a run id, and those that read the table.
 * A record is a property of the table, which is set together with the job's snapshot, and outlives compactions and expiry.
 *
 * <pre>
 *   evenjoin.committed.KEY = the time of the commit
 * </pre>
 */
record CommitRecords(TableIdentifier name, TablePartition partition) {
    private static final String PREFIX = "evenjoin.committed.";
    private static final int KEY_DIGITS = 32;

    /** The properties that this job's commit must set. */
    Map<String, String> of(Manifest manifest) {
        return property(manifest.job())
                .map(property -> Map.of(property, String.valueOf(manifest.committedAt())))
                .orElse(Map.of());
    }

    /** When the job has committed before. Versions before 0.4 recorded that only in their snapshots. */
    Optional<String> committedAt(Table table, JobDescription job) {
        return property(job)
                .map(table.properties()::get)
                .or(() -> manifest(table, job).map(earlier -> String.valueOf(earlier.committedAt())));
    }

    /** The manifest of that commit, unless its snapshot has expired. */
    Optional<Manifest> manifest(Table table, JobDescription job) {
        Optional<String> wanted = property(job);
        return wanted.flatMap(any -> SnapshotManifest.latest(
                table, partition, earlier -> property(earlier).equals(wanted)));
    }

    boolean readsTheTable(JobDescription job) {
        return isTheTable(job.left()) || isTheTable(job.right());
    }

    private Optional<String> property(JobDescription job) {
        return identity(job)
                .map(parts -> PREFIX
                        + DigestUtils.sha256Hex(partition.path() + '\0' + String.join("\0", parts))
                                .substring(0, KEY_DIGITS));
    }

    private Optional<List<String>> identity(JobDescription job) {
        if (job.hasRunId()) {
            return Optional.of(List.of(job.options().get(JobDescription.RUN_ID)));
        }
        Map<String, String> asGiven = new TreeMap<>(job.options());
        // How an input was read depends on its files, and on the version that surveyed them.
        asGiven.keySet()
                .removeIf(
                        option -> option.endsWith(JobDescription.AS_RUN) || option.matches("(left|right)-option\\..*"));
        return readsTheTable(job)
                ? Optional.of(List.of(withoutVersion(job.left()), withoutVersion(job.right()), asGiven.toString()))
                : Optional.empty();
    }

    /** Its version says nothing about whether this is a repeat: the job changes its own table, and a compaction any other. */
    private static String withoutVersion(InputDescription input) {
        return input.path().replaceFirst("^(iceberg:[^@/]*)@[^/]*", "$1");
    }

    private boolean isTheTable(InputDescription input) {
        return input.path().replaceFirst("[@#/].*", "").equals("iceberg:" + name);
    }
}
