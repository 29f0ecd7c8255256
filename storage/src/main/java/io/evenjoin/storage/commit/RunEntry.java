package io.evenjoin.storage.commit;

import java.util.List;
import java.util.Optional;

/**
 * One write in a {@link RunRecord}.
 *
 * @param job the id of the job that staged its files
 * @param name its {@link Statement.Digest#ofName name} in the record of an interrupted commit
 * @param kind empty if version 0.4 or 0.3 has recorded it
 * @param replaced the partition folders that it replaces, of which the whole folder is ""
 * @param isDone whether its commit is known to have taken effect. Otherwise the entry is <i>open</i>.
 */
record RunEntry(
        String job, String name, Optional<WriteKind> kind, List<String> files, List<String> replaced, boolean isDone) {

    RunEntry done() {
        return new RunEntry(job, name, kind, files, replaced, true);
    }

    boolean touches(String partition) {
        return PartitionFolders.overlap(partition, places());
    }

    /** How a write with the same id differs from this one, if it does. An old entry shows only where its files went, and how. */
    Optional<String> differenceFrom(WriteKind other) {
        if (kind.isPresent()) {
            return kind.get().differenceFrom(other);
        }
        if (!places().stream().allMatch(place -> PartitionFolders.isIn(place, other.partition()))) {
            return Optional.of("also outside the partition " + other.partition());
        }
        return Optional.of("by an overwrite")
                .filter(any -> !replaced.isEmpty() && other.mode() == WriteKind.Mode.APPEND);
    }

    private List<String> places() {
        if (kind.isPresent()) {
            return List.of(kind.get().partition());
        }
        return !replaced.isEmpty()
                ? replaced
                : files.stream()
                        .map(file -> file.substring(0, Math.max(0, file.lastIndexOf('/'))))
                        .distinct()
                        .toList();
    }
}
