package io.evenjoin.cluster.layout;

import static io.evenjoin.core.error.ErrorCode.BAD_OPTION;

import com.sun.management.OperatingSystemMXBean;
import io.evenjoin.core.error.EvenJoinException;
import java.lang.management.ManagementFactory;
import org.apache.spark.network.util.JavaUtils;

/** The cores and the heap of a worker's executor. */
public record WorkerSize(int cores, long heapMebibytes) {
    private static final long MIN_HEAP_MEBIBYTES = 512;
    private static final long DAEMONS_MEBIBYTES = 1024;
    private static final double HEAP_SHARE = 0.7;

    public WorkerSize {
        if (cores < 1) {
            throw new EvenJoinException(BAD_OPTION, "--cores is " + cores + ".", "Give 1 or more.");
        }
        if (heapMebibytes < MIN_HEAP_MEBIBYTES) {
            throw new EvenJoinException(
                    BAD_OPTION, "--memory is " + heapMebibytes + " MiB.", "Give " + MIN_HEAP_MEBIBYTES + "m or more.");
        }
    }

    /**
     * The default size. It leaves memory for the daemons, the executor's off-heap use, and a page
     * cache for the shuffle.
     */
    public static WorkerSize ofThisMachine() {
        long mebibytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return new WorkerSize(Runtime.getRuntime().availableProcessors(), Math.max(MIN_HEAP_MEBIBYTES, (long)
                ((mebibytes - DAEMONS_MEBIBYTES) * HEAP_SHARE)));
    }

    /** Applies the options {@code --cores} and {@code --memory}, each of which may be null. */
    public WorkerSize overriddenBy(Integer coresOption, String memoryOption) {
        try {
            return new WorkerSize(
                    coresOption == null ? cores : coresOption,
                    memoryOption == null ? heapMebibytes : JavaUtils.byteStringAsMb(memoryOption));
        } catch (NumberFormatException failure) {
            throw new EvenJoinException(
                    BAD_OPTION, "--memory is '" + memoryOption + "'.", "Give a size such as 2g or 700m.");
        }
    }
}
