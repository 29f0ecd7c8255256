package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The name of one file of a {@link ProgressLog}. A listing tells other jobs all that they need, so they never wait for a
 * file whose data nodes are gone.
 *
 * @param checksum a digest of the file's content
 */
record ProgressEntry(int number, Instant at, WorkId work, String checksum) {
    /** The folder of the entries, within a job's staging directory. */
    static final String FOLDER = "/progress";

    /** How long the work of a dead job is kept for its rerun, which may come only after a weekend. */
    static final Duration KEPT_FOR = Duration.ofDays(3);

    private static final Pattern NAME =
            Pattern.compile("([0-9]{6})-([1-9][0-9]{0,11})-([0-9a-f]{32})-([0-9a-f]{32})-([0-9a-f]{32})\\.json");

    /** Lists the entries in a job's staging directory, in order. */
    static List<ProgressEntry> in(Store store, String staging) throws IOException {
        return store.list(staging + FOLDER).orElse(List.of()).stream()
                .map(entry -> NAME.matcher(entry.name()))
                .filter(Matcher::matches)
                .map(parts -> new ProgressEntry(
                        Integer.parseInt(parts.group(1)),
                        Instant.ofEpochSecond(Long.parseLong(parts.group(2))),
                        new WorkId(parts.group(3), parts.group(4)),
                        parts.group(5)))
                .sorted(Comparator.comparing(ProgressEntry::name))
                .toList();
    }

    boolean isRecent() {
        return Duration.between(at, Instant.now()).abs().compareTo(KEPT_FOR) < 0;
    }

    String name() {
        return String.format(
                Locale.ROOT,
                "%06d-%d-%s-%s-%s.json",
                number,
                at.getEpochSecond(),
                work.statement(),
                work.rows(),
                checksum);
    }
}
