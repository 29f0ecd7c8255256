package io.evenjoin.resilience.disk;

import java.time.Duration;
import java.util.stream.Stream;

/** Polled once a second, tells whether some processes have used less than a tenth of a core between them. */
public final class Idleness {
    private static final Duration LITTLE = Duration.ofMillis(100);

    private Duration used = Duration.ZERO;

    public boolean sinceLastPoll(Stream<ProcessHandle> processes) {
        Duration before = used;
        used = processes
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus);
        return used.minus(before).compareTo(LITTLE) < 0;
    }
}
