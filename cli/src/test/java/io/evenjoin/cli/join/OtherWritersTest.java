package io.evenjoin.cli.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.cli.Run;
import io.evenjoin.cli.Workspace;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Valid files that Spark cannot read. {@code other-writers.py} wrote them. */
class OtherWritersTest {
    private Workspace work;

    @BeforeEach
    void writeRight(@TempDir Path folder) throws Exception {
        work = new Workspace(folder).write("right/1.parquet", "SELECT 99::BIGINT k");
    }

    @ParameterizedTest
    @CsvSource({
        "bare-lz4, text 99",
        "bare-lz4-nanos, 1970-01-01 00:00:00.000000099",
        "split-uint64, 18446744073709551516",
        "split-uint64-list, [99]"
    })
    void ourReaderReadsThem(String name, String value) throws Exception {
        join(name).succeeded();

        assertThat(work.rows()).containsExactly(value);
    }

    @ParameterizedTest
    @CsvSource({"bare-lz4-time, LZ4 of fastparquet", "split-uint64-list, an encoding that Spark does not support"})
    void aColumnThatIsLeftToSparkIsCalledUnsupported(String name, String mention) throws Exception {
        join(name, "--conf=spark.evenjoin.nestedLeaves=false").failed(2, "UNREADABLE_COLUMN", mention);
    }

    private Run join(String name, String... options) throws Exception {
        try (InputStream file = getClass().getResourceAsStream(name + ".parquet")) {
            Files.copy(file, work.path("left"));
        }
        return work.join(ArrayUtils.addAll(options, "--on=k", "--select=v"));
    }
}
