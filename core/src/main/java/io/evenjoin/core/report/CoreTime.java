package io.evenjoin.core.report;

import java.util.List;

/**
 * Where the cores' time went, in milliseconds summed over all cores. A task's time passes whether or not its thread is
 * on a processor.
 *
 * @param computing the rest of the time of the attempts that won
 * @param fetching waiting for shuffle blocks
 * @param writing writing shuffle blocks, and encoding and writing the result
 * @param idle no such attempt ran: the core waited for the stage's last tasks, or worked for another job or in vain
 */
public record CoreTime(long computing, long fetching, long writing, long idle) {
    public static final CoreTime NONE = new CoreTime(0, 0, 0, 0);

    public static CoreTime of(List<StageSpan> stages) {
        return stages.stream().map(StageSpan::coreTime).reduce(NONE, CoreTime::plus);
    }

    public long total() {
        return computing + fetching + writing + idle;
    }

    private CoreTime plus(CoreTime other) {
        return new CoreTime(
                computing + other.computing, fetching + other.fetching, writing + other.writing, idle + other.idle);
    }
}
