package io.evenjoin.storage.commit;

/**
 * The files that a result consists of. Those of a packed result are Parquet too, but are named so that no plain reader
 * picks them up: Spark and Arrow skip the underscore, and a pattern such as {@code *.parquet} misses the ending.
 */
public enum FileKind {
    /** All the files of an ordinary result. */
    PLAIN("part-", ".parquet"),
    /** Those rows of a packed result that are stored as they are. */
    FLAT("_flat-", ".packed"),
    LEFT_CHUNKS("_left-", ".packed"),
    RIGHT_CHUNKS("_right-", ".packed"),
    /** The one file that a plain reader does pick up. It is text, so the reader fails and shows its name. */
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

    static boolean isPacked(String name) {
        return FLAT.matches(name) || LEFT_CHUNKS.matches(name) || RIGHT_CHUNKS.matches(name);
    }

    public String name(String middle) {
        return prefix + middle + suffix;
    }
}
