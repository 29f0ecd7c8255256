package io.evenjoin.spark.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.settings.Setting;
import java.nio.file.Path;
import org.apache.spark.serializer.KryoSerializer;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrictKryoTest {
    @AutoClose
    private final SparkSession spark = SparkSession.builder()
            .master("local[2]")
            .config("spark.log.level", "OFF")
            .config("spark.serializer", KryoSerializer.class.getName())
            .config("spark.kryo.registrationRequired", true)
            .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
            .config(Setting.MODE.key(), "always")
            .getOrCreate();

    @Test
    void theCheckOfCachedBlocksNeedsNoRegistration() {
        var numbers = spark.range(0, 100, 1, 2).javaRDD().persist(StorageLevel.DISK_ONLY());
        assertThat(numbers.count()).isEqualTo(100);

        assertThat(spark.createDataset(numbers.distinct().rdd(), Encoders.LONG())
                        .collectAsList())
                .hasSize(100);
    }

    @Test
    void aJoinStaysSparksIfKryoTakesOnlyRegisteredClasses(@TempDir Path folder) {
        spark.range(10).write().parquet(folder + "/t");
        spark.read().parquet(folder + "/t").createOrReplaceTempView("t");
        String join = "SELECT l.id FROM t l FULL JOIN t r ON l.id = r.id";

        spark.sql(join).write().parquet(folder + "/out");

        assertThat(spark.read().parquet(folder + "/out").count()).isEqualTo(10);
        assertThat(TestSessions.explain(spark, join)).contains("registrationRequired");
    }
}
