package io.evenjoin.core.report;

import java.io.Serializable;
import java.util.Optional;

/**
 * What all the processors of some machines did, in any one unit of time. It is all zero where the system does not tell.
 *
 * @param executor our tasks, and their executor's compiler, collector and network
 * @param others all other processes, such as a data node or another executor, and the kernel's own work
 * @param stolen what the host of a virtual machine gave to others
 */
public record ProcessorTime(long executor, long others, long stolen, long idle) implements Serializable {
    public static final ProcessorTime NONE = new ProcessorTime(0, 0, 0, 0);

    public ProcessorTime plus(ProcessorTime more) {
        return new ProcessorTime(
                executor + more.executor, others + more.others, stolen + more.stolen, idle + more.idle);
    }

    public ProcessorTime minus(ProcessorTime less) {
        return plus(new ProcessorTime(-less.executor, -less.others, -less.stolen, -less.idle));
    }

    /** Takes one of the components. The kernel counts by samples, so over a short time one can be slightly negative. */
    public double share(long time) {
        return Math.max(0, Math.min(1, (double) time / (double) Math.max(1, executor + others + stolen + idle)));
    }

    public Optional<String> sentence() {
        return equals(NONE)
                ? Optional.empty()
                : Optional.of(
                        "Of the machines' processors, the executors had %s, other processes %s and a host %s; %s were idle."
                                .formatted(
                                        Units.percent(share(executor)),
                                        Units.percent(share(others)),
                                        Units.percent(share(stolen)),
                                        Units.percent(share(idle))));
    }
}
