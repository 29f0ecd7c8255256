package io.evenjoin.storage.definition;

/** Regular expressions for the parts of Spark's SQL in which no keyword, bracket or semicolon counts. */
public final class SqlText {
    private static final int DEEPEST_COMMENT = 8;

    /** A string or a quoted name. In a raw string, such as {@code r'\'}, a backslash escapes nothing. */
    public static final String QUOTED =
            "(?s:\\b[rR](?:'[^']*+'|\"[^\"]*+\")" + "|'(?:[^'\\\\]++|\\\\.)*+'|\"(?:[^\"\\\\]++|\\\\.)*+\"|`[^`]*+`)";

    /** A comment or a hint. A final backslash continues a line's comment. */
    public static final String COMMENT = "(?:--(?:\\\\\n|[^\r\n])*+|" + bracketedComment(DEEPEST_COMMENT) + ")";

    private SqlText() {}

    /** Comments nest, but the start of a hint opens none. */
    private static String bracketedComment(int depth) {
        String inner = depth == 1 ? "" : "|" + bracketedComment(depth - 1);
        return "/\\*(?:[^*/]++|\\*(?!/)|/(?!\\*[^+])" + inner + ")*+\\*/";
    }
}
