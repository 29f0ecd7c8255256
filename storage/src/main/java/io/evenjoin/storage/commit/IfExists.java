package io.evenjoin.storage.commit;

/** What a job does about an output folder that exists when it starts. */
public enum IfExists {
    /** Succeeds without work if the folder holds this very job's result, and fails otherwise. */
    KEEP,
    /** Joins anew and replaces it, unless another job commits there first. */
    OVERWRITE
}
