package io.evenjoin.spark;

/** Tells a test's UDF why it is called. */
public final class Callers {
    private Callers() {}

    /** Whether a unit is trying its condition on a sample of its pairs, to apply its budget. */
    public static boolean estimateOutput() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".OutputEstimator")));
    }
}
