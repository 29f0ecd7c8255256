package io.evenjoin.spark.execution.side;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchDeserializer;
import io.evenjoin.core.batch.BatchSerializer;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.SerializedRows;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.task.ScanTasks;
import io.evenjoin.spark.execution.side.JoinInput.Coverage;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.MapStage;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.shuffle.WrittenOrder;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Attribute;

/**
 * The copy of a computed side in a {@code ProfileShuffle}. A map task deals runs of its rows to several blocks in turn.
 * One task reads them all, on the same worker, unless they are far more than a core's share of the side.
 *
 * <pre>
 *   a small partition    [0][1]                      --> one task
 *   a giant one          [0][1][2][3][4][5][6][7]    --> up to a task for each block
 * </pre>
 */
public final class SideCopy implements JoinInput {
    /**
     * More would not help: the worker that computes a partition of over twice the average load has broken the bound
     * already, and an eighth of a smaller one is easy to place.
     */
    private static final int BLOCKS = 8;

    /** A run is this many times the smallest task. */
    private static final int RUN_IN_TASKS = 4;

    private final Shuffle shuffle;
    private final Side side;
    private final List<Attribute> stored;
    private final long storedBytes;
    private final List<Piece> pieces = new ArrayList<>();

    /** What a map task has copied into each block, and the worker that first ran it. */
    public record Written(int mapper, String worker, List<RowStats> blocks) implements Serializable {
        public Volume volume() {
            return blocks.stream().map(RowStats::volume).reduce(Volume.NONE, Volume::plus);
        }
    }

    private record Piece(int mapper, boolean isWhole, List<Fetch> blocks) {}

    /** Makes the frames of one map task. */
    public static final class Writer {
        private final Side side;
        private final int mapper;
        private final Volume fullRun;
        private final List<RowStats> blocks = new ArrayList<>(Collections.nCopies(BLOCKS, RowStats.NONE));
        private Volume run = Volume.NONE;
        private int block;

        public Writer(Side side, int mapper, Tuning tuning) {
            this.side = side;
            this.mapper = mapper;
            fullRun = tuning.minTask().times(RUN_IN_TASKS);
        }

        public Frame frameOf(Batch batch) {
            if (run.over(fullRun) >= 1) {
                block = (block + 1) % BLOCKS;
                run = Volume.NONE;
            }
            SerializedRows payload = SerializedRows.of(BatchSerializer.serialize(batch));
            Frame frame = Frame.of(
                    side,
                    partition(mapper, block),
                    mapper,
                    blocks.get(block).rows(),
                    batch.rows(),
                    batch.sizeBytes(0, batch.rows()),
                    payload);
            blocks.set(block, blocks.get(block).plus(frame.header().stats()));
            run = run.plus(frame.header().stats().volume());
            return frame;
        }

        public Written written(String worker) {
            return new Written(mapper, worker, List.copyOf(blocks));
        }
    }

    public SideCopy(
            Shuffle shuffle, Side side, List<Attribute> stored, long storedBytes, List<Written> tasks, Tuning tuning) {
        this.shuffle = shuffle;
        this.side = side;
        this.stored = stored;
        this.storedBytes = storedBytes;
        List<Integer> counts =
                ScanTasks.pieces(tasks.stream().map(Written::volume).toList(), tuning);
        for (int task = 0; task < tasks.size(); task++) {
            addPieces(tasks.get(task), counts.get(task));
        }
    }

    /** How many partitions of the shuffle the copies of so many map tasks take. */
    public static int partitions(int mappers) {
        return partition(Math.max(0, mappers - 1), BLOCKS);
    }

    /** A remote shuffle service serves whole partitions best, so there each block has a partition of its own. */
    private static int partition(int mapper, int block) {
        return MapStage.isShuffleRemote() ? mapper * BLOCKS + block : block;
    }

    @Override
    public RDD<Batch> scan(
            List<Attribute> columns, Map<Integer, Dictionary> dictionaries, Tuning tuning, Coverage coverage) {
        RDD<Fetch> blocks = new ListRdd<>(
                shuffle.dependency().rdd().context(),
                List.of(shuffle.dependency()),
                pieces.stream().map(Piece::blocks).toList(),
                partition -> pieces.get(partition).isWhole()
                        ? MapStage.hosts(
                                shuffle.dependency(), pieces.get(partition).mapper())
                        : List.of());
        Shuffle shipped = shuffle;
        Side own = side;
        int[] wanted = columns.stream()
                .mapToInt(column -> SideLayout.indexOf(column, stored))
                .toArray();
        return new MappedRdd<>(blocks, (ofTask, context) -> {
            BatchDeserializer deserializer = new BatchDeserializer(Map.of());
            return Iterators.map(Iterators.flatMap(ofTask, block -> read(shipped, own, block, context)), frame -> {
                Batch batch = deserializer.deserialize(frame.payload());
                return new Batch(
                        batch.rows(),
                        IntStream.of(wanted).<Column>mapToObj(batch::column).toList());
            });
        });
    }

    @Override
    public Map<Integer, Dictionary> dictionaries(List<Attribute> columns, Key key, Tuning tuning) {
        return Map.of();
    }

    @Override
    public boolean isComputed() {
        return false;
    }

    @Override
    public boolean readsShuffle() {
        return true;
    }

    @Override
    public Optional<List<Volume>> sizesByPartition(Tuning tuning) {
        return Optional.of(pieces.stream()
                .map(piece -> piece.blocks().stream().map(Fetch::volume).reduce(Volume.NONE, Volume::plus))
                .toList());
    }

    @Override
    public long storedBytes() {
        return storedBytes;
    }

    private void addPieces(Written task, int wanted) {
        List<Fetch> blocks = IntStream.range(0, BLOCKS)
                .filter(block -> task.blocks().get(block).rows() > 0)
                .mapToObj(block -> new Fetch(
                        1,
                        List.of(new Span(partition(task.mapper(), block), task.mapper(), task.mapper() + 1)),
                        1,
                        Both.of(each -> each == side ? task.blocks().get(block) : RowStats.NONE)))
                .toList();
        int count = Math.max(1, Math.min(wanted, blocks.size()));
        for (int piece = 0; piece < count; piece++) {
            List<Fetch> own = blocks.subList(piece * blocks.size() / count, (piece + 1) * blocks.size() / count);
            pieces.add(new Piece(task.mapper(), count == 1, List.copyOf(own)));
        }
    }

    /** Reads one block, in the order in which it was written. At its end it throws if a rerun has written other rows. */
    private static Iterator<Frame> read(Shuffle shuffle, Side side, Fetch block, TaskContext context) {
        RowStats[] received = {RowStats.NONE};
        Iterator<Frame> frames = shuffle.read(block, context);
        return Iterators.thenRun(
                Iterators.map(WrittenOrder.of(frames, context), frame -> {
                    received[0] = received[0].plus(frame.header().stats());
                    return frame;
                }),
                () -> block.require(side, received[0]));
    }
}
