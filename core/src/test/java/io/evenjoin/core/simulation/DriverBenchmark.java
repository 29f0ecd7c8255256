package io.evenjoin.core.simulation;

import java.util.LongSummaryStatistics;

/** Prints the heap and the time of a {@link SimulatedDriver}. The script benchmarks/driver runs it. */
public final class DriverBenchmark {
    private DriverBenchmark() {}

    /** The arguments are the hosts, the cores of each, the terabytes, and "write" or "lazy". */
    public static void main(String[] args) {
        SimulatedDriver driver = new SimulatedDriver(
                Integer.parseInt(args[0]),
                1,
                Integer.parseInt(args[1]),
                Double.parseDouble(args[2]) * 1e12,
                args[3].equals("lazy"));
        LongSummaryStatistics heap = new LongSummaryStatistics();
        driver.atPeak = () -> {
            System.gc();
            heap.accept(
                    Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        };
        driver.run();
        System.out.printf(
                "%s: %d passes, %d mappers, %d buckets, %d hot keys, %d blocks a core, %d tasks%n"
                        + "live heap %d MB; the cluster waits %.1f s; reports of %.2f GB, added up in %.1f s%n",
                String.join(" ", args),
                driver.sources.isEmpty() ? 1 : 2,
                driver.counts.mapperInputs().size(),
                driver.counts.routes().buckets(),
                driver.counts.routes().hotRoutes().size(),
                driver.blocksPerCore(),
                driver.tasks.size(),
                heap.getMax() >> 20,
                driver.planningNanos / 1e9,
                driver.reportBytes / 1e9,
                driver.addingNanos / 1e9);
    }
}
