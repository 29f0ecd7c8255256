package io.evenjoin.cluster.layout;

import io.evenjoin.cluster.layout.Leaders.Worker;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.List;
import org.apache.commons.lang3.StringUtils;

/** A worker runs a job's tasks with its own jars, which must be of the driver's version. Its id tells the master which it has. */
public final class WorkerVersion {
    private static final String MARK = "-evenjoin-";

    private WorkerVersion() {}

    /** The value of {@code spark.worker.idPattern}: Spark's default, and then the version. */
    public static String idPattern(String version) {
        return "worker-%s-%s-%d" + MARK + version;
    }

    public static void require(String version, List<Worker> workers) {
        for (Worker worker : workers) {
            String found = StringUtils.substringAfterLast(worker.id(), MARK);
            if (!found.equals(version)) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "This command is evenjoin %s, but the worker on %s runs %s."
                                .formatted(version, worker.host(), found.isEmpty() ? "an earlier version" : found),
                        "Restart every node with this version; the data stays. On one machine, that is `evenjoin cluster down` and then `up`.");
            }
        }
    }
}
