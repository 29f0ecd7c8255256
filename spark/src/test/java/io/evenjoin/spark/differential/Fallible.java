package io.evenjoin.spark.differential;

/**
 * A generated query marks each expression that can fail, and so stands for three queries. Where the two that cannot fail
 * agree, no error decides the result.
 */
enum Fallible {
    /** The query itself. */
    RAISING("$1"),
    NULL_ON_ERROR("$2"),
    VALUE_ON_ERROR("IF($3 IS NULL, NULL, coalesce($2, $4))");

    private static final String ANSI_ONLY = "ansi:";
    private static final String PARTS = "(.*?);(.*?);(.*?);(.*?)}";

    private final String spelling;

    Fallible(String spelling) {
        this.spelling = spelling;
    }

    /**
     * @param safe the same, but null where it fails
     * @param input is null where the expression is null without failing
     * @param usual a value that it often has
     */
    static String mark(String raising, String safe, String input, String usual) {
        return "{" + String.join(";", raising, safe, input, usual) + "}";
    }

    /** Likewise, for an expression that fails only in ANSI mode. */
    static String markAnsi(String raising, String safe, String input, String usual) {
        return mark(ANSI_ONLY + raising, safe, input, usual);
    }

    /** Leaves the expressions as they are that cannot fail without ANSI mode. Their nulls stand for no error. */
    static String withoutAnsi(String marked) {
        return marked.replaceAll("\\{" + ANSI_ONLY + PARTS, RAISING.spelling);
    }

    String spell(String marked) {
        return marked.replaceAll("\\{(?:" + ANSI_ONLY + ")?" + PARTS, spelling);
    }
}
