package io.evenjoin.spark.plan;

/**
 * Why a join or a write stays with Spark.
 *
 * @param why a clause that names the particulars, such as "it has its own compression"
 */
public record Fallback(FallbackCode code, String why) {
    /** The line of a plan or of the log, which begins with what happens. */
    public String after(String outcome) {
        return "%s: %s. [%s]".formatted(outcome, why, code);
    }
}
