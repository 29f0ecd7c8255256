package io.evenjoin.cli.generate;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import io.evenjoin.reference.generate.Workload;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadsTest {
    static List<String> names() {
        return Workload.BUILT_IN;
    }

    @ParameterizedTest
    @MethodSource("names")
    void generatesJoinsAndVerifies(String name, @TempDir Path folder) throws Exception {
        Run.of("generate", name, "--scale", "0.005", "--seed", 7, "--out", folder)
                .succeeded();
        Workspace work = new Workspace(folder);

        work.join(Workload.named(name).joinOptions().entrySet().stream()
                        .map(option -> "--" + option.getKey() + "=" + option.getValue())
                        .toArray(String[]::new))
                .succeeded();

        assertThat(work.verify().succeeded().get("rows").asLong()).isPositive();
    }

    @Test
    void everyScriptIsBuiltIn() {
        assertThat(Stream.of(new File("../workloads").list()).filter(file -> file.endsWith(".sql")))
                .containsExactlyInAnyOrderElementsOf(
                        names().stream().map(name -> name + ".sql").toList());
    }

    @Test
    void refusesToReplaceTables(@TempDir Path folder) throws Exception {
        new Workspace(folder).tables("SELECT 1", "SELECT 2");
        Run.of("generate", "../workloads/uniform.sql", "--out", folder)
                .failed(2, "OUTPUT_EXISTS", "left already exists");
    }
}
