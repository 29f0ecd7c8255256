package io.evenjoin.spark.property;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.spark.EvenJoinExtensions;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.Runners;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.FetchFailed;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins through the {@link RemoteShuffleStandIn}. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RemoteShuffleTest {
    private static final Map<Setting, Integer> SMALL =
            Map.of(Setting.CORES, 4, Setting.BATCH_ROWS, 16, Setting.MIN_TASK_ROWS, 64);

    private static SparkSession spark;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "OFF")
                .config("spark.shuffle.manager", RemoteShuffleStandIn.class.getName())
                .config("spark.sql.extensions", EvenJoinExtensions.class.getName())
                .config(Setting.MODE.key(), "always")
                .getOrCreate();
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @BeforeEach
    void forgetRanges() {
        RemoteShuffleStandIn.RANGES.clear();
    }

    @ParameterizedTest
    @ValueSource(strings = {"filter", "bits"})
    void keysFirstNeedsNoOrder(String form) {
        Trial.of(spark, tables("id", "id * 3"), new Query(JoinType.FULL, "l_k0 = r_k0", "*"), SMALL)
                .with(Setting.KEYS_FIRST, form)
                .committed(JoinProgress.NONE);

        assertThat(RemoteShuffleStandIn.RANGES).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"FULL, l_id BETWEEN r_id AND r_id + 50", "ANTI, (l_id + r_id) % 901 = 3"})
    void hotKeysUnderAConditionReadWholePartitions(JoinType type, String condition) {
        String key = "if(id % 10 = 0, -1, id)";
        Trial.of(spark, tables(key, key), new Query(type, "l_k0 = r_k0 AND " + condition, "*"), SMALL)
                .with(Setting.HOST_SHUFFLE, "always")
                .regrouped("l_id % 3");

        assertThat(RemoteShuffleStandIn.RANGES).isEmpty();
    }

    @Test
    void smallPartsOfALargePartitionAreReadByMapper() {
        assertThat(sendersOf(new Span(0, 0, 2), new Span(0, 1, 3), new Span(0, 10, 16)))
                .containsExactlyInAnyOrder(0, 1, 1, 2, 10, 11, 12, 13, 14, 15);
        assertThat(RemoteShuffleStandIn.RANGES.values()).singleElement().matches(read -> read.size() == 3);
    }

    @Test
    void theServiceSeesItsOwnErrors() {
        IOException ofService = new IOException("A shuffle server is lost");
        InputStream failing = new InputStream() {
            @Override
            public int read() throws IOException {
                throw ofService;
            }

            @Override
            public int read(byte[] bytes, int from, int length) throws IOException {
                throw ofService;
            }
        };

        var records = Runners.shuffle(
                        spark,
                        JavaSparkContext.fromSparkContext(spark.sparkContext())
                                .<Frame>emptyRDD()
                                .rdd(),
                        1)
                .dependency()
                .serializer()
                .newInstance()
                .deserializeStream(failing)
                .asKeyValueIterator();

        assertThatThrownBy(records::hasNext).isSameAs(ofService);
    }

    @Test
    void aMissingFrameIsNoticedThoughItsEndMarkerCameAndNoExecutorIsBlamed() throws TimeoutException {
        List<FetchFailed> failures = new CopyOnWriteArrayList<>();
        spark.sparkContext().addSparkListener(new SparkListener() {
            @Override
            public void onTaskEnd(SparkListenerTaskEnd end) {
                if (end.reason() instanceof FetchFailed failure) {
                    failures.add(failure);
                }
            }
        });
        RemoteShuffleStandIn.DROPS_A_FRAME.set(true);

        assertThat(sendersOf(new Span(0, 0, 16))).hasSize(16).doesNotHaveDuplicates();
        spark.sparkContext().listenerBus().waitUntilEmpty(60_000);
        assertThat(failures).isNotEmpty().allMatch(failure -> failure.bmAddress() == null);
    }

    /** It runs last, because a local Spark forgets its block manager after a fetch failure. */
    @Test
    @Order(Integer.MAX_VALUE)
    void aComputedSideIsRoutedAgainAsBefore() {
        JavaRDD<String> rows = joinOfComputedSides();
        List<String> first = rows.collect();
        FaultInjector.loseMapOutput();

        assertThat(rows.collect()).isEqualTo(first);
        assertThat(RemoteShuffleStandIn.RANGES).isEmpty();
    }

    /** The mappers of the frames that tasks get for these spans of one partition, to which each of 16 has sent one. */
    private static List<Integer> sendersOf(Span... ofTasks) {
        int mappers = 16;
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        Shuffle shuffle = Runners.shuffle(
                spark,
                context.parallelize(IntStream.range(0, mappers).boxed().toList(), mappers)
                        .flatMap(RemoteShuffleTest::largeBlock)
                        .rdd(),
                1);

        List<List<Span>> spans = Stream.of(ofTasks).map(List::of).toList();
        RDD<Integer> senders =
                new MappedRdd<>(new ListRdd<>(context.sc(), List.of(shuffle.dependency()), spans), (span, task) -> {
                    Fetch fetch = new Fetch(1, List.of(span.next()), 0, Both.of(side -> RowStats.NONE));
                    return Iterators.map(
                            shuffle.read(fetch, task), frame -> frame.header().mapper());
                });
        return senders.toJavaRDD().collect();
    }

    private static Iterator<Frame> largeBlock(int mapper) {
        byte[] payload = new byte[512 << 10];
        new Random(mapper).nextBytes(payload);
        Frame frame = Frame.of(Side.LEFT, 0, mapper, 0, 1, payload.length, SerializedRows.of(payload));
        return List.of(frame).iterator();
    }

    private static JavaRDD<String> joinOfComputedSides() {
        SparkSession session = spark.newSession();
        SMALL.forEach((setting, value) -> session.conf().set(setting.key(), (long) value));
        String side = "(SELECT id, if(id % 50 = 0, -1, id) k FROM range(0, 3000, 1, 2))";
        return session.sql("SELECT * FROM " + side + " JOIN " + side + " USING (k)")
                .javaRDD()
                .map(row -> row.mkString(" "));
    }

    private Tables tables(String leftKey, String rightKey) {
        return new Tables(
                        folder,
                        List.of(KeyType.TEXT),
                        Both.of(side -> new Tables.Recipe(4000, 4, side.of(leftKey, rightKey), "id", List.of(), 1)))
                .writtenBy(spark);
    }
}
