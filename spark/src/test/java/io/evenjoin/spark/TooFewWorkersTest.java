package io.evenjoin.spark;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.scan.FileHomes;
import io.evenjoin.spark.scan.Footers;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.scan.InputFile;
import java.io.File;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.util.SerializableConfiguration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.collection.immutable.Map$;

/** Fewer workers than the job's quorum get no new stage, and no more than their part of the one that is running. */
@Tag("slow")
@Timeout(240)
class TooFewWorkersTest {
    private static final int WORKERS = 3;
    private static final int ROWS = 3000;

    @TempDir
    Path folder;

    @Test
    void onlyTheFirstTableWaitsForWorkersToReadItsFooters() throws Exception {
        Map<String, Object> settings =
                Map.of(Setting.FOOTERS_ON_WORKERS.key(), "always", Setting.TIMEOUT_SECONDS.key(), 1);
        try (LocalCluster cluster = new LocalCluster(0, settings)) {
            SparkSession spark = cluster.spark();
            List<InputFile> files = List.of(new InputFile(URI.create("file:/table/0"), 7));

            for (int table = 0; table < 3; table++) {
                List<Long> read = Footers.read(
                        spark.sparkContext(),
                        spark.sessionState().conf(),
                        files,
                        file -> FileHomes.NONE,
                        JavaSparkContext.fromSparkContext(spark.sparkContext())
                                .broadcast(new SerializableConfiguration(new Configuration(false))),
                        (file, hadoop) -> file.lengthBytes());
                assertThat(read).containsExactly(7L);
            }

            assertThat(spark.sparkContext().dagScheduler().numTotalJobs()).isLessThanOrEqualTo(1);
        }
    }

    /** Alone, the last worker would need a small part of the timeout. */
    @Test
    void aMinorityDoesNotTakeOverTheJoin() throws Exception {
        Map<String, Object> settings = Map.of(
                Setting.MIN_WORKERS.key(),
                "majority",
                Setting.TIMEOUT_SECONDS.key(),
                30,
                "spark.shuffle.io.maxRetries",
                0);
        try (LocalCluster cluster = new LocalCluster(WORKERS, settings)) {
            SparkSession spark = cluster.spark();
            File joining = folder.resolve("joining").toFile();
            File joined = folder.resolve("joined").toFile();
            UDF1<Long, Boolean> noting = sum -> {
                for (joining.createNewFile(); !joined.exists(); ) {
                    Thread.sleep(50);
                }
                new File(joined, sum.toString()).createNewFile();
                return true;
            };
            spark.udf().register("notes", udf(noting, BooleanType));
            CompletableFuture<Void> write = CompletableFuture.runAsync(() -> spark.sql(
                            "SELECT l.id FROM range(%1$d) l FULL JOIN range(%1$d) r ON l.id = r.id AND notes(l.id + r.id)"
                                    .formatted(ROWS))
                    .write()
                    .parquet(folder.resolve("out").toString()));
            while (!joining.exists() && !write.isDone()) {
                Thread.sleep(50);
            }

            spark.sparkContext().requestTotalExecutors(1, 0, Map$.MODULE$.empty());
            Expressions.list(spark.sparkContext().getExecutorIds()).stream()
                    .skip(1)
                    .forEach(spark.sparkContext()::killAndReplaceExecutor);
            cluster.awaitExecutors(1);
            assertThat(joined.mkdir()).isTrue();

            assertThatThrownBy(write::join).hasMessageContaining("[TOO_FEW_MACHINES]");
            assertThat(joined.list().length)
                    .as("rows that the last worker joined")
                    .isLessThan(2 * ROWS / WORKERS);
            assertThat(folder.resolve("out")).doesNotExist();
        }
    }
}
