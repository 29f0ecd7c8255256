package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.PageCompressor.Effort;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;

/**
 * Chooses the encodings of a row group's columns from their {@link EncodingTrial trials}. The smallest encoding is
 * seldom the fastest, so it spends a few bytes where they save the most time:
 *
 * <ol>
 *   <li>All columns together may be {@link #EXTRA_SIZE} larger than each would be in the best of the usual encodings.
 *   <li>Every column starts with its smallest candidate.
 *   <li>Faster candidates are taken while they fit, in the order of the time that they save for each byte they add.
 *       If the files are replicated or remote, that time must also be more than the byte then costs.
 * </ol>
 *
 * Sizes are measured. Times come from a model, so that the same rows always give the same file.
 */
final class EncodingChooser {
    private static final double EXTRA_SIZE = 0.07;
    /** What it costs to send, encrypt and store a byte of a result that is not on a local disk. See journal/price-of-a-byte.md. */
    private static final double NANOS_PER_REMOTE_BYTE = 30;

    private static final int TYPICAL_BUFFERS_PER_CHUNK = 32;
    private static final int MIN_BUFFERS_PER_CHUNK = 4;

    /**
     * How a chunk's next pages are encoded.
     *
     * @param maxEntries the size beyond which a dictionary is given up
     * @param searchesSomePages whether a {@link SearchBudget} chooses each page's effort, in place of {@code effort}
     */
    record Choice(ValueEncoding encoding, Effort effort, int maxEntries, boolean searchesSomePages) {
        static final Choice PLAIN = new Choice(ValueEncoding.PLAIN, Effort.SEARCH_AND_HUFFMAN, 0);

        Choice(ValueEncoding encoding, Effort effort, int maxEntries) {
            this(encoding, effort, maxEntries, false);
        }
    }

    /** A choice with what it would cost for the whole buffer. */
    record Candidate(Choice choice, double bytes, double nanos) {}

    private record Offer(int column, Candidate candidate, double nanosSavedPerByte) {}

    private final PageEncoder encoder;
    private final boolean version2;
    private final double nanosPerByte;
    private final SharedChoices shared = new SharedChoices();
    private int writers = 1;

    /** @param version2 whether the encodings that came with version 2 of Parquet may be used */
    EncodingChooser(PageEncoder encoder, boolean version2) {
        this.nanosPerByte = encoder.savesBytes() ? NANOS_PER_REMOTE_BYTE : 0;
        this.encoder = encoder;
        this.version2 = version2;
    }

    /** Sets the number of writers that share this chooser. The more there are, the smaller their chunks will be. */
    void setWriters(int count) {
        writers = count;
    }

    /**
     * Gives an encoding to each of the chunks that needs one for its buffered rows.
     *
     * @param last whether no further buffer will follow in these chunks
     */
    void choose(List<ChunkEncoder> chunks, boolean last) {
        List<ChunkEncoder> open = new ArrayList<>();
        List<List<Candidate>> candidates = new ArrayList<>();
        for (ChunkEncoder chunk : chunks) {
            if (chunk.keepsOrResumesChoice(last)) {
                continue;
            }
            Optional<Choice> known = writers > 1 ? shared.take(chunk, last) : Optional.empty();
            if (known.isPresent()) {
                chunk.use(known.get(), last);
            } else {
                open.add(chunk);
                candidates.add(new EncodingTrial(
                                chunk,
                                encoder,
                                version2,
                                last ? 1 : Math.max(MIN_BUFFERS_PER_CHUNK, TYPICAL_BUFFERS_PER_CHUNK / writers))
                        .run());
            }
        }
        Candidate[] chosen = fastestWithinSize(candidates, nanosPerByte);
        for (int column = 0; column < chosen.length; column++) {
            shared.offer(open.get(column), last, chosen[column].choice());
            open.get(column).use(chosen[column].choice(), last);
        }
    }

    /** The same for a chunk that is encoded by itself, and will have about so many buffers with this one. */
    void chooseAlone(ChunkEncoder chunk, int buffers) {
        if (!chunk.keepsOrResumesChoice(false)) {
            List<Candidate> candidates = new EncodingTrial(chunk, encoder, version2, buffers)
                    .doubtingDictionaries()
                    .run();
            chunk.use(fastestWithinSize(List.of(candidates), nanosPerByte)[0].choice(), false);
        }
    }

    /** Takes each column's candidates, and returns one of each. */
    static Candidate[] fastestWithinSize(List<List<Candidate>> columns, double nanosPerByte) {
        Candidate[] chosen = new Candidate[columns.size()];
        List<Offer> offers = new ArrayList<>();
        double spareBytes = 0;
        for (int column = 0; column < chosen.length; column++) {
            Candidate smallest = Collections.min(columns.get(column), Comparator.comparingDouble(Candidate::bytes));
            double usualBytes = Double.POSITIVE_INFINITY;
            for (Candidate each : columns.get(column)) {
                offers.add(new Offer(
                        column, each, (smallest.nanos() - each.nanos()) / (1 + each.bytes() - smallest.bytes())));
                usualBytes = each.choice().encoding().isUsual() ? Math.min(usualBytes, each.bytes()) : usualBytes;
            }
            chosen[column] = smallest;
            spareBytes += (1 + EXTRA_SIZE) * usualBytes - smallest.bytes();
        }
        offers.sort(Comparator.comparingDouble(Offer::nanosSavedPerByte).reversed());
        for (Offer offer : offers) {
            Candidate current = chosen[offer.column()];
            double addedBytes = offer.candidate().bytes() - current.bytes();
            if (offer.candidate().nanos() + nanosPerByte * addedBytes < current.nanos() && addedBytes <= spareBytes) {
                spareBytes -= addedBytes;
                chosen[offer.column()] = offer.candidate();
            }
        }
        return chosen;
    }

    /**
     * Lets the writers of a task's partition folders use each other's trials. Their rows are alike, and their chunks so
     * small that a trial for each would cost half as much as the encoding.
     */
    private static final class SharedChoices {
        private static final int CHUNKS_PER_TRIAL = 16;

        /** Buffers of one kind have about as many rows, which repeat about as often. */
        private record Kind(ColumnDescriptor column, boolean last, int rowsLog, int repeatsLog, boolean allEqual) {
            static Kind of(ChunkEncoder chunk, boolean last) {
                LeafBuffer leaf = chunk.leaf();
                return new Kind(
                        leaf.descriptor(),
                        last,
                        Math.getExponent(leaf.definedCount()) / 2,
                        Math.getExponent(chunk.repeats()),
                        leaf.values().areAllEqual());
            }
        }

        private record Shared(Choice choice, int chunksLeft) {}

        private final Map<Kind, Shared> latest = new HashMap<>();

        Optional<Choice> take(ChunkEncoder chunk, boolean last) {
            if (!isFree(chunk)) {
                return Optional.empty();
            }
            return Optional.ofNullable(latest.computeIfPresent(
                            Kind.of(chunk, last),
                            (kind, shared) -> shared.chunksLeft() == 0
                                    ? null
                                    : new Shared(shared.choice(), shared.chunksLeft() - 1)))
                    .map(Shared::choice);
        }

        /** Must be called before the chunk uses the choice. */
        void offer(ChunkEncoder chunk, boolean last, Choice choice) {
            if (isFree(chunk)) {
                latest.put(Kind.of(chunk, last), new Shared(choice, CHUNKS_PER_TRIAL - 1));
            }
        }

        /** Whether any encoding would be valid for the chunk. */
        private static boolean isFree(ChunkEncoder chunk) {
            return chunk.isNew() && !chunk.needsDictionary();
        }
    }
}
