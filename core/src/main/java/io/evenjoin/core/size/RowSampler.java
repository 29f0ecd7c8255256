package io.evenjoin.core.size;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.spec.JoinSpec;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Takes the requested samples from the rows of one scan task.
 *
 * @param frequentKeys the frequent keys; all others are rare
 * @param maxBytes the most that one task may take; beyond it, the largest sample halves its rate
 */
public record RowSampler(JoinSpec spec, KeyIndex frequentKeys, List<SampleRequest> requests, long maxBytes)
        implements Serializable {
    /** A row's position in its table is its task's number, followed by this many bits for the rows before it there. */
    private static final int ROW_BITS = 40;

    /** Returns the task's samples. It reads no more batches than it has to. */
    public Map<SampleRequest, RowSample> take(int task, Side side, Iterator<Batch> batches) {
        long position = (long) task << ROW_BITS;
        long end = position + (1L << ROW_BITS);
        List<Sample> samples = requests.stream()
                .filter(request ->
                        request.side() == side && (request.rows() != SampleRequest.Rows.OF_KEY || request.from() < end))
                .map(request -> new Sample(spec, request))
                .toList();
        long last = samples.stream().mapToLong(Sample::lastPosition).max().orElse(-1);
        while (position <= last && batches.hasNext()) {
            Batch batch = batches.next();
            offer(side, batch, position, samples);
            while (samples.stream().mapToLong(Sample::bytes).sum() > maxBytes) {
                Collections.max(samples, Comparator.comparingLong(Sample::bytes))
                        .halve();
            }
            position += batch.rows();
        }
        Map<SampleRequest, RowSample> taken = new HashMap<>();
        samples.stream().filter(Sample::tellsAnything).forEach(sample -> taken.put(sample.request, sample.merged()));
        return taken;
    }

    private void offer(Side side, Batch batch, long position, List<Sample> samples) {
        long[] hashes = new long[batch.rows()];
        spec.hashKeys(side, batch, hashes);
        boolean[] unmatchable = spec.keys().on(side).unmatchable(batch);
        IntPredicate matchable = row -> unmatchable == null || !unmatchable[row];
        long[] positions = new long[batch.rows()];
        Arrays.setAll(positions, row -> position + row);
        int[] frequentRows = IntStream.range(0, batch.rows())
                .filter(row -> matchable.test(row) && frequentKeys.indexOf(hashes[row]) != KeyIndex.ABSENT)
                .toArray();
        for (Sample sample : samples) {
            SampleRequest request = sample.request;
            IntStream all = IntStream.range(0, batch.rows());
            switch (request.rows()) {
                case UNMATCHABLE -> sample.add(batch, positions, all.filter(matchable.negate()));
                case OF_RARE_KEYS ->
                    sample.add(
                            batch,
                            hashes,
                            all.filter(matchable.and(row -> frequentKeys.indexOf(hashes[row]) == KeyIndex.ABSENT)));
                case OF_KEY, OF_KEY_ALONG_BAND -> {
                    long[] places =
                            request.rows() == SampleRequest.Rows.OF_KEY ? positions : bandValues(spec, side, batch);
                    IntPredicate wanted = row -> hashes[row] == request.hash()
                            && places[row] >= request.from()
                            && places[row] <= request.to();
                    sample.add(batch, positions, Arrays.stream(frequentRows).filter(wanted));
                }
            }
        }
    }

    static long[] bandValues(JoinSpec spec, Side side, Batch batch) {
        return spec.band().bounds().get(0).values(side, batch);
    }

    /** The rows taken for one request so far. */
    private static final class Sample {
        private final JoinSpec spec;
        private final SampleRequest request;
        private final List<RowSample> parts = new ArrayList<>();
        private double rate;
        private long bytes;

        Sample(JoinSpec spec, SampleRequest request) {
            this.spec = spec;
            this.request = request;
            rate = request.rate();
        }

        void add(Batch batch, long[] ids, IntStream candidates) {
            int[] rows =
                    candidates.filter(row -> RowSample.takes(rate, ids[row])).toArray();
            if (rows.length > 0) {
                BatchBuilder taken = new BatchBuilder(spec.columnTypes().on(request.side()), rows.length);
                taken.gather(batch, rows, 0, rows.length);
                long[] takenIds = Arrays.stream(rows).mapToLong(row -> ids[row]).toArray();
                keep(RowSample.of(spec.columnTypes().on(request.side()), rate, takenIds, taken.build()));
            }
        }

        void halve() {
            rate /= 2;
            RowSample half = merged();
            parts.clear();
            bytes = 0;
            keep(half);
        }

        long bytes() {
            return bytes;
        }

        long lastPosition() {
            return request.rows() == SampleRequest.Rows.OF_KEY ? request.to() : Long.MAX_VALUE;
        }

        boolean tellsAnything() {
            return !parts.isEmpty();
        }

        RowSample merged() {
            return RowSample.merge(spec.columnTypes().on(request.side()), rate, parts);
        }

        private void keep(RowSample part) {
            parts.add(part);
            bytes += part.rows() == 0 ? 0 : part.bytes();
        }
    }
}
