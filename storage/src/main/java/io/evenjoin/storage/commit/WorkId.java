package io.evenjoin.storage.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;

/**
 * Two digests by which a job recognises the unfinished work of a dead one.
 *
 * @param statement equal for jobs of which the later makes the earlier needless
 * @param rows equal only for jobs that write the same rows in the same form, from the same versions of the same files
 */
public record WorkId(String statement, String rows) {
    private static final int HEX_DIGITS = 32;

    public static WorkId of(String statement, String rows) {
        return new WorkId(digest(statement), digest(rows));
    }

    /** For a job that writes a whole folder, and so makes any earlier job for that folder needless. */
    WorkId ofWholeFolder() {
        return new WorkId(digest(""), rows);
    }

    static String digest(String text) {
        return HexFormat.of()
                .formatHex(InputDescription.sha256().digest(text.getBytes(UTF_8)))
                .substring(0, HEX_DIGITS);
    }
}
