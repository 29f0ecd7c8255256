package io.evenjoin.storage.parquet;

import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.RowKind;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.LongUnaryOperator;

/**
 * Writes one task attempt's files of several results that differ only in their columns, and in the kinds of rows that
 * they have. A column chunk holds no name and no offset, so it is encoded once and its bytes are copied into each
 * result.
 *
 * <pre>
 *                      columns a b c d
 *   pairs ------------> row group --+--> inner join (a, c)
 *                                   +--> left join  (a, b, d)
 *   unmatched left ---> row group --+--> left join  (a, b, d)
 *                                   +--> anti join  (b)
 * </pre>
 */
public final class SharedWriter implements AutoCloseable {
    /**
     * One of the results.
     *
     * @param guard runs all that touches its files, at once. It may catch a failure, and must then run nothing more.
     */
    public record Target(ResultLayout layout, Set<RowKind> kinds, FileSource files, Executor guard) {}

    /** @param leaves where its leaf columns are among those that are encoded */
    private record Result(Target target, List<Integer> leaves, FileWriter writer) {}

    private final WriterPool pool;
    private final List<Result> results = new ArrayList<>();
    private final Map<RowKind, RowWriter> writers = new EnumMap<>(RowKind.class);

    /** @param memory is given the bytes that are wanted for all results together, and returns those that may be used */
    public SharedWriter(List<Target> targets, LongUnaryOperator memory) {
        ResultLayout union =
                ResultLayout.union(targets.stream().map(Target::layout).toList());
        pool = new WriterPool(union, memory.applyAsLong(union.writerMemoryBytes()), 1);
        for (Target target : targets) {
            FileWriter writer = new FileWriter(target.layout(), target.files(), pool.limits());
            results.add(new Result(target, target.layout().leavesIn(union), writer));
        }
        for (RowKind kind : RowKind.values()) {
            List<Result> takers = results.stream()
                    .filter(result -> result.target().kinds().contains(kind))
                    .toList();
            if (!takers.isEmpty()) {
                writers.put(kind, new RowWriter(new RowGroups(pool, new Copies(takers))));
            }
        }
    }

    public void accept(RowKind kind, OutputBatch rows) {
        if (writers.containsKey(kind)) {
            writers.get(kind).write(rows);
        }
    }

    /** Encodes the last rows, and begins to close all files. */
    public void flush() {
        writers.values().forEach(RowWriter::flush);
        results.forEach(result -> result.target().guard().execute(result.writer()::endFile));
    }

    /** After {@link #flush}, waits for the files of the target with that index. */
    public List<DataFile> finish(int target) {
        return results.get(target).writer().finish();
    }

    @Override
    public void close() {
        pool.close();
        for (Result result : results) {
            try {
                result.writer().close();
            } catch (UncheckedIOException abandoned) {
                // Only an unfinished file is closed here, and nobody will read it. The others must be closed too.
            }
        }
    }

    /** Gives each result its columns of a row group. */
    private record Copies(List<Result> takers) implements RowGroups.Sink {
        /**
         * A narrow result that lags would keep whole row groups in memory, so each has at most one that is not written.
         */
        @Override
        public void append(EncodedRowGroup group) {
            for (Result taker : takers) {
                List<ColumnChunk> own =
                        taker.leaves().stream().map(group.columns()::get).toList();
                taker.target().guard().execute(() -> {
                    taker.writer().awaitUnwrittenAtMost(0);
                    taker.writer().append(new EncodedRowGroup(group.rows(), own));
                });
            }
        }

        @Override
        public void afterWrites(Runnable action) {
            AtomicInteger writing = new AtomicInteger(takers.size());
            takers.forEach(taker -> taker.writer().afterWrites(() -> {
                if (writing.decrementAndGet() == 0) {
                    action.run();
                }
            }));
        }

        /** The results hold the same pages, so the most that one of them has left counts. */
        @Override
        public long awaitUnwrittenAtMost(long bytes) {
            LongAccumulator most = new LongAccumulator(Math::max, 0);
            takers.forEach(taker -> taker.target()
                    .guard()
                    .execute(() -> most.accumulate(taker.writer().awaitUnwrittenAtMost(bytes))));
            return most.get();
        }
    }
}
