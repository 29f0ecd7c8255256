package io.evenjoin.spark.shuffle.early;

import static org.apache.spark.sql.functions.udf;
import static org.apache.spark.sql.types.DataTypes.BooleanType;
import static org.assertj.core.api.Assertions.assertThat;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.LocalCluster;
import io.evenjoin.spark.settings.Setting;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Buckets are fetched early among three executors, whose blocks Spark compresses and encrypts. */
@Tag("slow")
@Timeout(300)
class EarlyFetchTest {
    private static final int WORKERS = 3;
    private static final String JOIN = "SELECT l.id a, r.id b FROM l FULL JOIN r ON l.k = r.k";
    private static LocalCluster cluster;
    private static SparkSession spark;
    private static Row expected;

    @TempDir
    static Path tables;

    @TempDir
    Path folder;

    /** Each strikes one executor, as soon as it has copies and tests a pair. */
    enum Fault {
        COPIES_ARE_DAMAGED,
        COPIES_ARE_CUT,
        COPIES_ARE_DELETED,
        EXECUTOR_DIES;

        void strike(List<File> copies) throws IOException {
            for (File copy : copies) {
                try (RandomAccessFile file = new RandomAccessFile(copy, "rw")) {
                    switch (this) {
                        case COPIES_ARE_DAMAGED -> {
                            file.seek(file.length() / 2);
                            file.writeLong(0x0123456789abcdefL);
                        }
                        case COPIES_ARE_CUT -> file.setLength(file.length() / 2);
                        case COPIES_ARE_DELETED -> copy.delete();
                        case EXECUTOR_DIES -> Runtime.getRuntime().halt(1);
                    }
                }
            }
        }
    }

    @BeforeAll
    static void start() throws IOException, InterruptedException {
        cluster = new LocalCluster(
                WORKERS,
                Map.ofEntries(
                        Map.entry(EarlyFetch.SWITCH, true),
                        Map.entry("spark.io.encryption.enabled", true),
                        Map.entry("spark.shuffle.io.maxRetries", 0),
                        Map.entry("spark.shuffle.readHostLocalDisk", false),
                        Map.entry(Setting.SHARED_TABLE.key(), "never"),
                        Map.entry(Setting.KEYS_FIRST.key(), "never")));
        spark = cluster.spark();
        saveTable("l", 60_000, 0);
        saveTable("r", 20_000, 50_000);
        spark.conf().set(Setting.MODE.key(), "never");
        expected = digest(spark.sql(JOIN));
        spark.conf().set(Setting.MODE.key(), "always");
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource
    void theResultIsExactIf(Fault fault) throws InterruptedException {
        cluster.awaitExecutors(WORKERS);
        File struck = folder.resolve("struck").toFile();
        UDF1<Object, Boolean> striking = any -> {
            if (!struck.exists() && !copies().isEmpty() && struck.createNewFile()) {
                fault.strike(copies());
            }
            return true;
        };
        spark.udf().register("strikes", udf(striking, BooleanType));

        assertThat(written(JOIN + " AND strikes(l.id + r.id)")).isEqualTo(expected);
        assertThat(struck).exists();
    }

    @Test
    void aCalmJoinIsExactAndLeavesNoCopy() throws InterruptedException {
        cluster.awaitExecutors(WORKERS);

        assertThat(written(JOIN)).isEqualTo(expected);

        awaitNoCopies();
    }

    @Test
    void aQuotaOfLocalDiskGetsNoCopies() throws InterruptedException {
        cluster.awaitExecutors(WORKERS);
        awaitNoCopies();
        File seen = folder.resolve("seen").toFile();
        UDF1<Object, Boolean> looking = any -> copies().isEmpty() || seen.createNewFile() || seen.exists();
        spark.udf().register("looks", udf(looking, BooleanType));
        spark.conf().set(Setting.LOCAL_DISK_BYTES.key(), 1L << 40);
        try {
            assertThat(written(JOIN + " AND looks(l.id + r.id)")).isEqualTo(expected);
        } finally {
            spark.conf().unset(Setting.LOCAL_DISK_BYTES.key());
        }

        assertThat(seen).doesNotExist();
    }

    private static void awaitNoCopies() throws InterruptedException {
        while (JavaSparkContext.fromSparkContext(spark.sparkContext())
                        .parallelize(List.of(1, 2, 3, 4, 5, 6), 6)
                        .map(any -> copies().size())
                        .reduce(Integer::sum)
                > 0) {
            Thread.sleep(100);
        }
    }

    private Row written(String query) {
        String out = folder.resolve("out").toString();
        spark.sql(query).write().parquet(out);
        return digest(spark.read().parquet(out));
    }

    /** No join here spills, so the executor has no other temporary files. */
    private static List<File> copies() {
        return asJava(SparkEnv.get().blockManager().diskBlockManager().getAllFiles()).stream()
                .filter(file -> file.getName().startsWith("temp_local_"))
                .toList();
    }

    private static void saveTable(String name, int rows, int firstKey) {
        String path = tables.resolve(name).toString();
        spark.range(0, rows, 1, 6)
                .selectExpr("id", "if(id % 100 = 0, 0, id + " + firstKey + ") k")
                .write()
                .parquet(path);
        spark.read().parquet(path).createOrReplaceTempView(name);
    }

    private static Row digest(Dataset<Row> rows) {
        return rows.selectExpr("count(*)", "sum(hash(nvl(a, -1), nvl(b, -1)))").head();
    }
}
