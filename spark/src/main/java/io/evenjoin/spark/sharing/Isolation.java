package io.evenjoin.spark.sharing;

import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.storage.commit.StorageFailure;
import java.io.FileNotFoundException;
import java.util.concurrent.Executor;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.security.AccessControlException;
import org.apache.spark.TaskContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a failure in one part of a shared task from the other parts. The failure of a machine or of the task itself is
 * thrown, so that Spark tries again for all.
 */
final class Isolation implements Executor {
    private static final Logger LOG = LoggerFactory.getLogger(Isolation.class);

    private boolean failed;

    /** Does nothing once any work has failed. */
    @Override
    public void execute(Runnable work) {
        try {
            if (!failed) {
                work.run();
            }
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            TaskKill.throwIfKilled(TaskContext.get());
            if (isOfMachines(failure)) {
                throw failure;
            }
            LOG.warn("A job leaves the join that it shares, and will run again", failure);
            failed = true;
        }
    }

    /**
     * Whether a machine is to blame, and not the job's own folder. HDFS reports a folder that is gone, forbidden or
     * over its quota through the same calls as a lost machine.
     */
    private static boolean isOfMachines(Exception failure) {
        boolean ofTheFolder = StorageFailure.isOverQuota(failure)
                || ExceptionUtils.indexOfType(failure, FileNotFoundException.class) >= 0
                || ExceptionUtils.indexOfType(failure, AccessControlException.class) >= 0;
        return !ofTheFolder && JobFailures.blamesOnlyMachines(failure);
    }
}
