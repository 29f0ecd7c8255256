package io.evenjoin.spark.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.scan.InputFile;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.util.SerializableConfiguration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A file's length is its number. No file is opened. */
class FootersTest {
    private static final List<InputFile> FILES = IntStream.range(0, 200)
            .mapToObj(file -> new InputFile(URI.create("file:/table/" + file), file))
            .toList();

    private static final CompletableFuture<Void> THAWED = new CompletableFuture<>();

    private static SparkSession spark;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", false)
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.serializer", "org.apache.spark.serializer.KryoSerializer")
                .config(Setting.FOOTERS_ON_WORKERS.key(), "always")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void theDriverReadsOnlyTheFilesOnWhichAWorkerFailed() {
        List<String> read = read((file, hadoop) -> {
            if (!onDriver() && file.lengthBytes() % 70 == 3) {
                throw new IllegalStateException("no link");
            }
            return file.lengthBytes() + " " + onDriver();
        });

        assertThat(read)
                .isEqualTo(IntStream.range(0, FILES.size())
                        .mapToObj(file -> file + " " + (file % 70 == 3))
                        .toList());
    }

    @Test
    void aTaskReadsTheFilesOfOneHostThatHasAWorker() {
        Function<InputFile, String> homes = file -> "host" + file.lengthBytes() % 4;

        List<Footers.Task> tasks = Footers.tasks(FILES, homes, Set.of("host0", "host1", "host2"), 8);

        assertThat(tasks).flatMap(Footers.Task::files).containsExactlyInAnyOrderElementsOf(FILES);
        assertThat(tasks)
                .allSatisfy(task -> assertThat(task.files())
                        .map(homes)
                        .containsOnly(
                                task.hosts().isEmpty() ? "host3" : task.hosts().get(0)));
        assertThat(tasks).flatMap(Footers.Task::hosts).containsOnly("host0", "host1", "host2");
    }

    @Test
    void theFirstBadFileGivesTheError() {
        assertThatThrownBy(() -> read((file, hadoop) -> {
                    if (file.lengthBytes() >= 150) {
                        throw new IllegalArgumentException(file.path() + " is bad");
                    }
                    return "";
                }))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessage("file:/table/150 is bad");
    }

    /** The tasks never finish, as if all workers were frozen or gone. */
    @Test
    @Timeout(60)
    void theDriverReadsTheFilesIfNoTaskFinishes() {
        SQLConf impatient = spark.sessionState().conf().clone();
        impatient.setConfString(Setting.TIMEOUT_SECONDS.key(), "1");
        try {
            List<Long> read = Footers.read(
                    spark.sparkContext(), impatient, FILES, file -> FileHomes.NONE, settings(), (file, hadoop) -> {
                        if (!onDriver()) {
                            THAWED.join();
                        }
                        return file.lengthBytes();
                    });

            assertThat(read)
                    .isEqualTo(FILES.stream().map(InputFile::lengthBytes).toList());
        } finally {
            THAWED.complete(null);
        }
    }

    private static List<String> read(Footers.Reader<String> reader) {
        return Footers.read(
                spark.sparkContext(), spark.sessionState().conf(), FILES, file -> FileHomes.NONE, settings(), reader);
    }

    private static Broadcast<SerializableConfiguration> settings() {
        return JavaSparkContext.fromSparkContext(spark.sparkContext())
                .broadcast(new SerializableConfiguration(new Configuration(false)));
    }

    private static boolean onDriver() {
        return Thread.currentThread().getName().startsWith("evenjoin-footers");
    }
}
