package io.evenjoin.spark.size;

import static org.apache.commons.lang3.Validate.validState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.evenjoin.core.KnownBug;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.apache.commons.io.output.ProxyOutputStream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedJoinTest {
    static final String JOIN = """
            SELECT l.k, l.v, r.v w FROM (SELECT if(id %% 2 = 0, -1, id) k, %1$s v FROM range(0, %2$d, 1, 5)) l
            JOIN (SELECT if(id %% 2 = 0, -1, id) k, %1$s v FROM range(0, %2$d, 1, 5)) r ON l.k = r.k""";

    /** A condition under which no large rectangle passes, so that the pairs are listed. */
    private static final String SCATTERED = " AND xxhash64(l.v, r.v) % 8 <> 0";

    private static final Map<String, AtomicLong> WRITTEN = new ConcurrentHashMap<>();

    private static SparkSession spark;

    private final List<String> stages = new ArrayList<>();
    private Refusal refusal = new Refusal(List.of("..."), List.of("..."), true);

    @BeforeAll
    static void start() {
        start(/* claims= */ false);
    }

    static void start(boolean claims) {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.ui.enabled", "false")
                // Results are compared to the byte, and their size depends on which keys share a bucket.
                .config("spark.evenjoin.seed", "1")
                // It also depends on which units share a file.
                .config("spark.evenjoin.claimUnits", claims)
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
        long bytes = write(sql, ResultLimit.ofFreeSpace(Long.MAX_VALUE));
        assertThat(write(sql, ResultLimit.ofFreeSpace(bytes))).isPositive();
    }

    @Test
    void refusesBeforeAnyRowMoves() {
        assertThatThrownBy(() -> write(JOIN.formatted("xxhash64(id)", 2_000_000), ResultLimit.ofFreeSpace(100_000_000)))
                .hasMessageContainingAll("RESULT_TOO_LARGE", "only 100.0 MB are free", "1,000,000,000,000 pairs");
        assertThat(stages).containsOnly("profile", "count", "sample", "weigh");
    }

    @Test
    void aStatementsRefusalHasNoKeysValue() {
        refusal = Refusal.UNQUOTED;

        assertThatThrownBy(() -> write(JOIN.formatted("xxhash64(id)", 200_000), ResultLimit.ofRows(1000)))
                .hasMessageContainingAll("RESULT_TOO_LARGE", "10,000,000,000 pairs", "--never-match VALUE")
                .hasMessageNotContaining("'-1'");
    }

    @Test
    void costsAnOrdinaryJoinNothing() {
        write(JOIN.formatted("id", 2000), ResultLimit.ofFreeSpace(1_000_000_000));
        assertThat(stages).containsOnly("profile", "route 1", "join 1");
    }

    @Test
    void refusesMoreRowsThanCanBeCounted() {
        BigInteger rows = BigInteger.TWO.pow(64);
        SizeForecast prediction =
                new SizeForecast(new Forecast(0, 0, 0, 0, List.of(), 1, 1, rows, rows, rows), false, rows, rows, 0, 0);
        assertThat(ResultLimit.ofFreeSpace(1).breachIn(prediction).orElseThrow())
                .contains("18,446,744,073,709,551,616");
    }

    @ParameterizedTest
    @ValueSource(strings = {"r.v <= l.v", "(l.v ^ r.v) % 3 = 0"})
    @Tag("slow")
    void refusesWhatASampleProvesOfAConditionBeforeAnyRowIsWritten(String condition) {
        assertThatThrownBy(() -> write(
                        JOIN.formatted("xxhash64(id)", 400_000) + " AND " + condition,
                        ResultLimit.ofFreeSpace(20_000_000),
                        20_000_000,
                        0))
                .hasMessageContainingAll("RESULT_TOO_LARGE", "only 20.0 MB are free", "40,000,000,000 pairs");
    }

    @Test
    void costsANarrowWindowNothing() {
        write(
                JOIN.formatted("id", 400_000) + " AND l.v BETWEEN r.v AND r.v + 10",
                ResultLimit.ofFreeSpace(1_000_000_000));
        assertThat(stages).doesNotContain("count", "sample", "weigh");
    }

    /** A result that just fits is written. One that is twice too large may be so only by the estimate. */
    @Test
    void aResultThatFillsTheDiskIsRefusedWithItsKeys() {
        String sql = JOIN.formatted("xxhash64(id)", 2000) + SCATTERED;
        long bytes = write(sql, ResultLimit.ofFreeSpace(Long.MAX_VALUE));
        write(sql, ResultLimit.ofFreeSpace(bytes), bytes, bytes);
        long free = bytes / 2;
        assertThatThrownBy(() -> write(sql, ResultLimit.ofFreeSpace(free), free, free))
                .hasMessageContainingAll("RESULT_TOO_LARGE", "filled the disk", "'-1'", "--never-match -1");
    }

    @Test
    @KnownBug("weak-lower-bound")
    void aResultOfTwiceTheFreeSpaceIsRefusedBeforeItFillsTheDisk() {
        String sql = JOIN.formatted("xxhash64(id)", 2000) + SCATTERED;
        long free = write(sql, ResultLimit.ofFreeSpace(Long.MAX_VALUE)) / 2;

        String refused = String.valueOf(catchThrowable(() -> write(sql, ResultLimit.ofFreeSpace(free), free, free)));

        validState(refused.contains("RESULT_TOO_LARGE"), "%s", refused);
        assertThat(refused).doesNotContain("filled the disk");
    }

    @ParameterizedTest
    @ValueSource(strings = {"l.v + 1 <> r.v", "r.v <= l.v"})
    void neverRefusesRectanglesThatJustFit(String condition) {
        String sql = JOIN.formatted("xxhash64(id)", 20_000) + " AND " + condition;
        long bytes = write(sql, ResultLimit.ofFreeSpace(Long.MAX_VALUE));
        assertThat(write(sql, ResultLimit.ofFreeSpace(bytes))).isPositive();
    }

    @Test
    void aDiskThatSomethingElseFillsIsNoRefusal() {
        String sql = JOIN.formatted("xxhash64(id)", 2000) + " AND l.v + 1 <> r.v";
        assertThatThrownBy(() -> write(sql, ResultLimit.ofFreeSpace(1 << 30), 1 << 30, 1000))
                .satisfies(failure -> assertThat(JobFailures.of(failure).code()).isEqualTo(ErrorCode.DISK_FULL));
    }

    @Test
    void tooLowAQuickEstimateOfTheFreeSpaceIsNoRefusal() {
        LongUnaryOperator restarted = wanted -> wanted == 0 ? 100 : 1 << 30;
        String sql = JOIN.formatted("xxhash64(id)", 2000);

        assertThat(write(sql, ResultLimit.ofFreeSpace(100), restarted, Long.MAX_VALUE))
                .isGreaterThan(100);
        assertThatThrownBy(() -> write(sql, ResultLimit.ofFreeSpace(1 << 30), restarted, 1000))
                .satisfies(failure -> assertThat(JobFailures.of(failure).code()).isEqualTo(ErrorCode.DISK_FULL));
    }

    private long write(String sql, ResultLimit limit) {
        return write(sql, limit, limit.maxBytes(), Long.MAX_VALUE);
    }

    long write(String sql, ResultLimit limit, long freeBytes, long fullAfterBytes) {
        return write(sql, limit, wanted -> freeBytes, fullAfterBytes);
    }

    /** Returns the bytes written, on a disk that says what was free and is full after so many bytes. */
    private long write(String sql, ResultLimit limit, LongUnaryOperator freeBytes, long fullAfterBytes) {
        PlannedJoin join = PlannedJoin.of(spark.sql(sql));
        ResultLayout layout = ParquetLayouts.of(join.schema(), join.columns());
        AtomicLong written = new AtomicLong();
        String disk = UUID.randomUUID().toString();
        WRITTEN.put(disk, written);
        FreeSpaceCheck freeSpace =
                new FreeSpaceCheck(wanted -> Math.max(0, freeBytes.applyAsLong(wanted) - written.get()), written::get);
        new BoundedJoin(spark.sparkContext(), join, join.sizeEstimator(), limit, freeSpace, refusal)
                .run(
                        (attempt, memoryBytes) ->
                                new ResultWriter(layout, () -> new NewFile(attempt, fileOn(disk, fullAfterBytes))),
                        (stage, fraction) -> stages.add(stage));
        return written.get();
    }

    private static OutputStream fileOn(String disk, long fullAfterBytes) {
        return new ProxyOutputStream(OutputStream.nullOutputStream()) {
            @Override
            protected void beforeWrite(int bytes) throws IOException {
                if (WRITTEN.get(disk).addAndGet(bytes) > fullAfterBytes) {
                    throw new IOException("No space left on device");
                }
            }
        };
    }
}
