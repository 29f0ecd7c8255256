package io.evenjoin.storage.commit;

/** What a job does about an output folder that exists when it starts. */
public enum IfExists {
    /** Succeed without work if the folder holds the same job's result, and fail otherwise. */
    KEEP,
    /** Run the join and replace the folder, unless another job commits there first. */
    OVERWRITE
}
