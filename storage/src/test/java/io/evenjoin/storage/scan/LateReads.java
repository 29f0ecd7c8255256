package io.evenjoin.storage.scan;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.LongColumn;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** Drives a reader whose first column numbers its rows. */
final class LateReads {
    private LateReads() {}

    /** Asks for the late columns of the kept rows of up to so many batches at a time. */
    static void forEach(SplitReader reader, IntPredicate keepsId, int batchesAtOnce, Consumer<Batch> late) {
        while (reader.hasNext()) {
            IntStream.Builder ids = IntStream.builder();
            int firstId;
            int batches = 0;
            do {
                Batch batch = reader.next();
                long[] values = ((LongColumn) batch.column(0)).values();
                firstId = (int) values[0];
                IntStream.range(0, batch.rows())
                        .map(row -> (int) values[row])
                        .filter(keepsId)
                        .forEach(ids);
            } while (++batches < batchesAtOnce && reader.leftInGroup() > 0);
            int origin = firstId;
            int[] kept = ids.build().map(id -> id - origin).toArray();
            int done = 0;
            do {
                Batch batch = reader.late(kept, done, kept.length);
                late.accept(batch);
                done += batch.rows();
            } while (done < kept.length);
        }
    }
}
