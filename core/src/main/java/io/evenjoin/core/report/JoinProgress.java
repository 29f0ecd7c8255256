package io.evenjoin.core.report;

/** Told how far a job has come, at the start of each stage and several times a second. */
@FunctionalInterface
public interface JoinProgress {
    JoinProgress NONE = (stage, fractionOfJob) -> {};

    void update(String stage, double fractionOfJob);
}
