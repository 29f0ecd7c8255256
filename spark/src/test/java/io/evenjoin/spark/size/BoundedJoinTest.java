package io.evenjoin.spark.size;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.size.Ceiling;
import io.evenjoin.core.size.Prediction;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.spark.PlannedJoin;
import io.evenjoin.spark.write.ParquetLayouts;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.OutputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedJoinTest {
    private static final String JOIN = """
            SELECT l.k, l.v, r.v w FROM (SELECT if(id %% 2 = 0, -1, id) k, %1$s v FROM range(0, %2$d, 1, 5)) l
            JOIN (SELECT if(id %% 2 = 0, -1, id) k, %1$s v FROM range(0, %2$d, 1, 5)) r ON l.k = r.k""";

    private static SparkSession spark;

    private final List<String> stages = new ArrayList<>();

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", "false")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "id", "xxhash64(id)", "if(id < 20000, md5(string(id)), NULL)", "array(id % 3)"})
    void neverRefusesAResultThatJustFits(String value) {
        String sql = JOIN.formatted(value, 200_000);
        long bytes = write(sql, Ceiling.ofFreeSpace(Long.MAX_VALUE));
        assertThat(write(sql, Ceiling.ofFreeSpace(bytes))).isPositive();
    }

    @Test
    void refusesBeforeAnyRowMoves() {
        assertThatThrownBy(() -> write(JOIN.formatted("xxhash64(id)", 2_000_000), Ceiling.ofFreeSpace(100_000_000)))
                .hasMessageContainingAll("RESULT_TOO_LARGE", "only 100.0 MB are free", "1,000,000,000,000 pairs");
        assertThat(stages).containsOnly("profile", "count", "weigh");
    }

    @Test
    void costsAnOrdinaryJoinNothing() {
        write(JOIN.formatted("id", 2000), Ceiling.ofFreeSpace(1_000_000_000));
        assertThat(stages).containsOnly("profile", "route 1", "join 1");
    }

    @Test
    void refusesMoreRowsThanCanBeCounted() {
        BigInteger rows = BigInteger.TWO.pow(64);
        Prediction prediction = new Prediction(new Forecast(0, 0, 0, 0, List.of(), 1, 1, rows, rows), 0, 0);
        assertThat(Ceiling.ofFreeSpace(1).breachIn(prediction).orElseThrow()).contains("18,446,744,073,709,551,616");
    }

    private long write(String sql, Ceiling ceiling) {
        PlannedJoin join = PlannedJoin.of(spark.sql(sql));
        ResultLayout layout = ParquetLayouts.of(join.schema(), join.columns());
        return new BoundedJoin(spark.sparkContext(), join, ceiling, new Refusal(List.of()))
                        .run(
                                (attempt, memoryBytes) -> new ResultWriter(
                                        layout, () -> new NewFile(attempt, OutputStream.nullOutputStream())),
                                (stage, fraction) -> stages.add(stage))
                        .receipts()
                        .stream()
                        .flatMap(List::stream)
                        .mapToLong(DataFile::bytes)
                        .sum();
    }
}
