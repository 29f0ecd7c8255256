package io.evenjoin.core.report;

/** A listener for a job's progress. It is called at the start of each stage and several times a second. */
@FunctionalInterface
public interface JoinProgress {
    JoinProgress NONE = (stage, fractionOfJob) -> {};

    void update(String stage, double fractionOfJob);
}
