package io.evenjoin.spark.suites;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.OperatingSystemMXBean;
import io.evenjoin.spark.Setting;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

/** Every TPC-DS query at scale 1 gives Spark's answer, with our operator forced on and with the default settings. */
class TpcdsSuite {
    private static final List<String> MODES = List.of("never", "auto", "always");

    /** @param rows sorted, and rounded where the order of a sum may show */
    private record Run(List<String> rows, boolean ours, double seconds, double cpuSeconds) {}

    @Test
    void everyQueryGivesSparksAnswer() throws IOException {
        Map<String, List<Run>> runs = new LinkedHashMap<>();
        List<String> different = new ArrayList<>();
        try (SparkSession spark = Suites.session().getOrCreate();
                Stream<Path> files = Files.list(Suites.FILES.resolve("tpcds"))) {
            TpcdsTables.register(spark);
            List<String> order = new ArrayList<>(MODES);
            for (Path file : files.sorted().toList()) {
                String query = Files.readString(file);
                // The first run pays for compiling what the modes share.
                List<String> expected = run(spark, "never", query).rows();
                Collections.rotate(order, 1);
                for (String mode : order) {
                    Run run = run(spark, mode, query);
                    runs.computeIfAbsent(mode, any -> new ArrayList<>()).add(run);
                    System.err.printf(
                            "DBG %s %s %s %.2f %.2f %d%n",
                            file.getFileName(),
                            mode,
                            run.ours(),
                            run.seconds(),
                            run.cpuSeconds(),
                            run.rows().size());
                    if (!run.rows().equals(expected)) {
                        different.add(file.getFileName() + " under " + mode);
                    }
                }
            }
        }
        runs.forEach(TpcdsSuite::print);
        assertThat(different).isEmpty();
        assertThat(runs.get("always")).filteredOn(Run::ours).hasSizeGreaterThan(95);
    }

    private static Run run(SparkSession spark, String mode, String query) {
        spark.conf().set(Setting.MODE.key(), mode);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        long start = System.nanoTime();
        long cpuStart = system.getProcessCpuTime();
        Dataset<Row> result = spark.sql(query);
        List<String> rows = result.collectAsList().stream()
                .map(TpcdsSuite::rounded)
                .sorted()
                .toList();
        return new Run(
                rows,
                Suites.total("rounds", result.queryExecution().executedPlan()) > 0,
                (System.nanoTime() - start) / 1e9,
                (system.getProcessCpuTime() - cpuStart) / 1e9);
    }

    private static String rounded(Row row) {
        return IntStream.range(0, row.size())
                .mapToObj(column -> row.get(column) instanceof Double real
                        ? "%.9g".formatted(real)
                        : String.valueOf(row.get(column)))
                .collect(Collectors.joining("\t"));
    }

    private static void print(String mode, List<Run> runs) {
        System.out.printf(
                "TPC-DS under %s: %d queries, %d on our operator, %.1f s, %.1f s of CPU%n",
                mode,
                runs.size(),
                runs.stream().filter(Run::ours).count(),
                runs.stream().mapToDouble(Run::seconds).sum(),
                runs.stream().mapToDouble(Run::cpuSeconds).sum());
    }
}
