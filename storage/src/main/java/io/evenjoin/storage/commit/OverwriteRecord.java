package io.evenjoin.storage.commit;

import io.evenjoin.storage.commit.Statement.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The lines of a {@link CommitterOverwrite}'s record. Version 0.3 wrote only the first two kinds.
 *
 * <pre>
 *   /day=1/                     a replaced folder, of which the whole output is /
 *   day=1/part-0-JOB.parquet    a new file
 *   #rank 2                     above that of every record that the job has seen
 *   #statement IDENTITY         see {@link Digest}
 * </pre>
 */
record OverwriteRecord(List<String> lines) {
    private static final String RANK = "#rank ";
    private static final String STATEMENT = "#statement ";

    static OverwriteRecord of(List<String> paths, long rank, Optional<Digest> digest) {
        Stream<String> notes =
                Stream.concat(Stream.of(RANK + rank), digest.stream().map(own -> STATEMENT + own.identity()));
        return new OverwriteRecord(Stream.concat(paths.stream(), notes).toList());
    }

    /** The folders and the files, each with a leading slash. */
    List<String> paths() {
        return lines.stream()
                .filter(line -> !line.startsWith(RANK) && !line.startsWith(STATEMENT))
                .map(line -> line.startsWith("/") ? line : "/" + line)
                .toList();
    }

    long rank() {
        return after(RANK).map(Long::parseLong).orElse(0L);
    }

    /** Whether nothing proves that the statement gives the same values as this overwrite. */
    boolean mayDifferInValuesFrom(Digest own) {
        return after(STATEMENT).filter(own::hasIdentity).isEmpty();
    }

    private Optional<String> after(String prefix) {
        return lines.stream()
                .filter(line -> line.startsWith(prefix))
                .map(line -> line.substring(prefix.length()))
                .findFirst();
    }
}
