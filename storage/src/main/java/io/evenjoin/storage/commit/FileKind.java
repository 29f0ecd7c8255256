package io.evenjoin.storage.commit;

import java.util.Locale;

/**
 * The kinds of file in a result. The files of a packed result are Parquet too, but are named so that a plain reader
 * skips them: Spark and Arrow skip the leading underscore, and {@code *.parquet} does not match the suffix.
 */
public enum FileKind {
    /** All the files of an ordinary result. */
    PLAIN("part-", ".parquet"),
    /** The files of an ordinary result in any format. Spark's writer chooses their suffix. */
    ANY_FORMAT("part-", ""),
    /** The rows of a packed result that are stored one by one. */
    FLAT("_flat-", ".packed"),
    LEFT_CHUNKS("_left-", ".packed"),
    RIGHT_CHUNKS("_right-", ".packed"),
    /**
     * The only file of a packed result that a plain reader opens. It is text, so the reader fails and shows its name.
     */
    NOTICE("this-result-is-packed-read-it-with-evenjoin-", ".parquet");

    private final String prefix;
    private final String suffix;

    FileKind(String prefix, String suffix) {
        this.prefix = prefix;
        this.suffix = suffix;
    }

    public boolean matches(String name) {
        return name.startsWith(prefix) && name.endsWith(suffix);
    }

    public String pattern() {
        return name("*");
    }

    public static boolean isPacked(String name) {
        return FLAT.matches(name) || LEFT_CHUNKS.matches(name) || RIGHT_CHUNKS.matches(name);
    }

    /** Joins an attempt's name and the number of one of its files, so that the files' names sort in the order of their rows. */
    public static String numbered(String attemptName, int file) {
        return String.format(Locale.ROOT, "%s-%05d", attemptName, file);
    }

    public String name(String middle) {
        return prefix + middle + suffix;
    }
}
