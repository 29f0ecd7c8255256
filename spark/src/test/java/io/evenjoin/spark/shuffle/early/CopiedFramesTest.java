package io.evenjoin.spark.shuffle.early;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.shim.MapOutputFile;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.ShuffleDataBlockId;
import org.apache.spark.storage.ShuffleIndexBlockId;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Four mappers write two frames of a row each to one bucket. Its copy is filled and read on one thread. */
class CopiedFramesTest {
    private static final int MAPPERS = 4;
    private static final int SHUFFLE = 9999;
    private static SparkSession spark;

    @BeforeAll
    static void start() {
        spark = SparkLine.create(SparkSession.builder()
                .master("local[1]")
                .config("spark.log.level", "OFF")
                .config("spark.shuffle.compress", false));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @Test
    void aWholeCopyAsksNothingOfTheMappersAndHasEachFrameOnce() {
        assertThat(read(List.of())).containsExactly("0", "0", "1", "1", "2", "2", "3", "3");
    }

    @Test
    void aBlockThatIsDamagedAtItsEndGivesNoFrameAndIsFetchedAgain() {
        assertThat(read(List.of(1, 2)))
                .containsExactly("0", "0", "3", "3", "fetch 4 rows of " + List.of(new Span(0, 1, 3)));
    }

    /** Returns the mapper of each frame, and then what was asked of the mappers. */
    private static List<String> read(List<Integer> damaged) {
        return JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(List.of(1), 1)
                .map(any -> readInTask(damaged))
                .first();
    }

    private static List<String> readInTask(List<Integer> damaged) throws IOException, InterruptedException {
        HomeCopies home = new HomeCopies(MAPPERS);
        for (int mapper = 0; mapper < MAPPERS; mapper++) {
            // Two attempts are announced before either has been copied.
            home.announce(write(mapper, 2L * mapper, damaged.contains(mapper)));
            home.announce(write(mapper, 2L * mapper + 1, damaged.contains(mapper)));
            home.transferNext();
            home.transferNext();
        }
        Both<RowStats> rows = new Both<>(new RowStats(2 * MAPPERS, 0, 0), RowStats.NONE);
        List<String> seen = new ArrayList<>();
        new CopiedFrames(
                        home,
                        home.take(0).orElseThrow(),
                        new Fetch(1, List.of(new Span(0, 0, MAPPERS)), MAPPERS, rows),
                        Frame.Codec.PLAIN,
                        rest -> {
                            seen.add("fetch " + rest.rows() + " rows of " + rest.spans());
                            return Collections.emptyIterator();
                        },
                        TaskContext.get())
                .forEachRemaining(
                        frame -> seen.add(String.valueOf(frame.header().mapper())));
        return seen;
    }

    private static MapOutput write(int mapper, long attempt, boolean isDamaged) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream output = new DataOutputStream(bytes);
        for (int row = 0; row < 2; row++) {
            Frame.of(Side.LEFT, 0, mapper, row, 1, 8, SerializedRows.of(new byte[64]))
                    .writeTo(output);
        }
        Frame.endOfBlock(0, mapper, 2).writeTo(output);
        byte[] block = bytes.toByteArray();
        block[block.length - 1] ^= (byte) (isDamaged ? 1 : 0);
        save(new ShuffleDataBlockId(SHUFFLE, attempt, 0), block);
        save(
                new ShuffleIndexBlockId(SHUFFLE, attempt, 0),
                ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(0)
                        .putLong(block.length)
                        .array());
        MapOutputFile own = MapOutputFile.of(SHUFFLE, TaskContext.get());
        return MapOutput.written(mapper, new MapOutputFile(SHUFFLE, attempt, own.server(), own.host(), own.port()), 1);
    }

    private static void save(BlockId file, byte[] bytes) throws IOException {
        Files.write(
                SparkEnv.get().blockManager().diskBlockManager().getFile(file).toPath(), bytes);
    }
}
