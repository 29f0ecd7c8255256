package io.evenjoin.spark.lookout;

import java.time.Duration;
import java.util.stream.Stream;

/** Tells, once a second, whether some processes have had less than a tenth of a core between them. */
public final class Idleness {
    private static final Duration LITTLE = Duration.ofMillis(100);

    private Duration used = Duration.ZERO;

    public boolean sinceLastLook(Stream<ProcessHandle> processes) {
        Duration before = used;
        used = processes
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus);
        return used.minus(before).compareTo(LITTLE) < 0;
    }
}
