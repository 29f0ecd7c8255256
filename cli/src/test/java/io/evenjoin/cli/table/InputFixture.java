package io.evenjoin.cli.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Reads files as the commands do, in one Spark session for all the tests of a class. */
abstract class InputFixture {
    static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void startSpark() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.sql.files.maxPartitionBytes", 4096)
                .config("spark.sql.shuffle.partitions", 2)
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.datetime.java8API.enabled", true)
                .getOrCreate();
    }

    @AfterAll
    static void stopSpark() {
        spark.stop();
    }

    Path place(String name) throws IOException {
        Files.createDirectories(folder.resolve(name).getParent());
        return folder.resolve(name);
    }

    Path save(String name, String text) throws IOException {
        return Files.writeString(place(name), text);
    }

    static Dataset<Row> read(Path table, String... options) throws IOException {
        ReadOptions parsed = new ReadOptions(Stream.of(options)
                .filter(option -> !option.isEmpty())
                .map(option -> option.split("=", 2))
                .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1])));
        return InputTable.open(
                        spark.sparkContext().hadoopConfiguration(), new InputTable.Source(table.toString(), parsed))
                .read(spark);
    }

    /** The rows, sorted by their text, as in {@code [1,a][2,null]}. */
    static String rows(Dataset<Row> query) {
        return UnreadableColumns.checked(query).collectAsList().stream()
                .map(Row::toString)
                .sorted()
                .collect(Collectors.joining());
    }

    static void assertRefused(ThrowingCallable reading, ErrorCode code, String pattern) {
        assertThatThrownBy(reading).isInstanceOfSatisfying(EvenJoinException.class, error -> {
            assertThat(error.problem() + " " + error.remedy()).containsPattern(pattern);
            assertThat(error.code()).isEqualTo(code);
        });
    }
}
