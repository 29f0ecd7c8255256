package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.storage.parquet.EncodingChooser.Candidate;
import io.evenjoin.storage.parquet.EncodingChooser.Choice;
import io.evenjoin.storage.parquet.PageCompressor.Effort;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Tries the encodings that may suit a column on a sample of its buffer. Their size after zstd is hard to predict: two
 * columns of one type often want different ones. The times are nanoseconds on one core, and only their ratios matter.
 */
final class EncodingTrial {
    private static final int SAMPLE_ROWS = 4096;
    private static final int SAMPLE_BYTES = 256 << 10;

    /** A sample comes from this many places, because the join lists similar keys together. */
    private static final int WINDOWS = 4;

    /** A larger sample is taken if the repeats in the first and in the buffer differ by this factor. */
    private static final double MAX_SAMPLE_BIAS = 1.5;

    /** With fewer rows in the sample, its size says little. */
    private static final int MIN_SAMPLE_ROWS = 16;

    /**
     * Numbers that repeat this often are not delta-encoded. A reader can copy a plain number, but must add up every
     * difference, which takes twice as long.
     */
    private static final int MAX_DELTA_REPEATS = 8;

    /** Longer values are not tried as DELTA_BYTE_ARRAY: they gain next to nothing, and readers copy them once more. */
    private static final int MAX_DELTA_VALUE_BYTES = 128;

    /** The most and the fewest values in each of the windows that {@link #mayRecur} looks at. */
    private static final int WINDOW_VALUES = 512;

    private static final int MIN_WINDOW_VALUES = 128;

    /**
     * A column counts as ids or free text if less than this fraction of its distinct values occurs in several windows.
     */
    private static final double MIN_RECURRING = 0.005;

    /**
     * Values that occur this often on average are worth a dictionary even if each stays within one window, as a
     * frequent key does.
     */
    private static final int MANY_OCCURRENCES = 16;

    /**
     * A dictionary is not tried if more than this fraction of a buffer's rows is distinct. It would save nothing, but
     * could seem to, because its entries are measured in a larger sample.
     */
    private static final double MAX_DISTINCT = 0.99;

    /** Rows that are listed more often than this may be smallest as plain values, in which zstd finds them. */
    private static final double FEW_REPEATS = 1.25;

    /** A look-up in a larger dictionary misses the CPU's cache. */
    private static final int CACHED_ENTRIES = 16 << 10;

    /** The estimate of a dictionary's size is far too low if a few values are frequent and most are rare. */
    private static final int MIN_DOUBTED_OCCURRENCES = 2;

    /** No dictionary is begun that is expected to grow larger than this. */
    private static final int MAX_ENTRIES = 128 << 10;

    /**
     * Dictionary ids are always compressed if the average row is listed this often. A band join repeats windows of
     * hundreds of rows, and the sample is too short to show those repeats.
     */
    private static final int MIN_REPEATS_TO_COMPRESS = 4;

    /** The time to checksum a stored byte and for the kernel to take it and write it. */
    private static final double NANOS_PER_STORED_BYTE = 1.2;

    /**
     * The expected time of a column under a {@link SearchBudget}, as a fraction of its time if every page is searched.
     */
    private static final double PARTLY_SEARCHED_TIME = 0.7;

    private static final Choice FORCED_DICTIONARY =
            new Choice(ValueEncoding.DICTIONARY, Effort.SEARCH_AND_HUFFMAN, Dictionary.MAX_ENTRIES);

    /**
     * What a dictionary adds to one buffer's costs.
     *
     * @param maxEntries the size beyond which it is given up
     * @param idGrowth the factor by which the ids of later pages will be wider than the sample's
     */
    private record DictionaryCost(double bytes, double nanos, int maxEntries, double idGrowth) {
        static final DictionaryCost NONE = new DictionaryCost(0, 0, 0, 1);
    }

    private final ChunkEncoder chunk;
    private final PageEncoder encoder;
    private final boolean version2;
    private final LeafBuffer leaf;
    private final Values values;
    private final IndexList rows;
    private final int buffers;
    private final int bytesWithoutIds;
    private final IndexList sample = new IndexList();
    private final List<Candidate> candidates = new ArrayList<>();

    /**
     * How many times more often a row occurs in the buffer than in the sample, whose windows may be shorter than a
     * cycle.
     */
    private double unseenRepeats;

    private double maxEntries = MAX_ENTRIES;

    /** Whether a dictionary was tried, and will stay far smaller than one buffer, whose rows hardly repeat. */
    private boolean hasFewValues;

    /** @param buffers how many the chunk is expected to have, with this one */
    EncodingTrial(ChunkEncoder chunk, PageEncoder encoder, boolean version2, int buffers) {
        this.chunk = chunk;
        this.encoder = encoder;
        this.version2 = version2;
        this.leaf = chunk.leaf();
        this.values = leaf.values();
        this.rows = chunk.rows();
        this.buffers = buffers;
        this.bytesWithoutIds = values.areNumbers() ? 0 : values.offsets()[values.count()];
    }

    /** For values that their input has without a dictionary. Its writer may have found that they hardly repeat. */
    EncodingTrial doubtingDictionaries() {
        maxEntries = Math.min(MAX_ENTRIES, (double) buffers * leaf.definedCount() / MIN_DOUBTED_OCCURRENCES);
        return this;
    }

    /** Returns the candidates, of which at least one has a usual encoding. */
    List<Candidate> run() {
        if (values.is(PrimitiveTypeName.BOOLEAN)) {
            return only(version2 ? new Choice(ValueEncoding.BOOLEAN_RUNS, Effort.SEARCH_AND_HUFFMAN, 0) : Choice.PLAIN);
        }
        if (chunk.isNew()
                && (chunk.needsDictionary() || (leaf.definedCount() >= MIN_SAMPLE_ROWS && values.areAllEqual()))) {
            return only(FORCED_DICTIONARY);
        }
        values.decode();
        takeSample();
        if (sample.expandedSize() < MIN_SAMPLE_ROWS) {
            return only(chunk.isNew() && rows.expandedSize() > leaf.rows() ? FORCED_DICTIONARY : Choice.PLAIN);
        }
        boolean recurring = mayRecur();
        if (recurring && chunk.isNew()) {
            // A buffer of long values has too few for mayRecur, so the dictionary of all of them decides.
            boolean dictionaryDecides =
                    hasLongValues() && values.heldBytes() >= SAMPLE_BYTES && values.jobDictionary() == null;
            recurring = attemptDictionary() || !dictionaryDecides;
        }
        attemptWithoutDictionary(recurring);
        return candidates;
    }

    /** @param recurring whether the column may have few distinct values */
    private void attemptWithoutDictionary(boolean recurring) {
        // Rows that repeat often get no deltas, but a dictionary. If it is too late to begin one, deltas are tried
        // after all, because zstd misses the repeats of plain numbers.
        boolean deltas = version2 && (rows.expandedSize() < (long) MAX_DELTA_REPEATS * leaf.rows() || !chunk.isNew());
        boolean differences = deltas && (values.is(PrimitiveTypeName.INT32) || values.is(PrimitiveTypeName.INT64));
        if (hasFewValues) {
            // Only differences that are not searched can be faster than so small a dictionary, and nearly as small.
            if (differences) {
                attempt(ValueEncoding.DELTA, Effort.NONE);
                attempt(ValueEncoding.DELTA_IN_WHOLE_BYTES, Effort.KNOWN_MATCHES);
            }
        } else if (differences) {
            attempt(ValueEncoding.PLAIN, Effort.SEARCH_AND_HUFFMAN);
            attempt(ValueEncoding.DELTA, Effort.NONE);
            boolean tooWide = encoder.bodyEncoding() == ValueEncoding.PLAIN;
            attemptInWholeBytes(ValueEncoding.DELTA_IN_WHOLE_BYTES, DictionaryCost.NONE);
            if (tooWide && rows.isExpanded()) {
                // In a sorted column, only the steps between the sample's windows may be too wide.
                sample.clear();
                sample.addSpan(rows.indexes().array(), 0, rows.to(0), 1);
                attempt(ValueEncoding.DELTA, Effort.NONE);
            }
        } else if (version2 && values.is(PrimitiveTypeName.BINARY) && !recurring) {
            // Not for values that recur: Arrow's users ask for those as a dictionary, which it cannot make of these
            // encodings.
            attemptBinaries(ValueEncoding.DELTA_LENGTHS);
            if (!hasLongValues()) {
                attempt(ValueEncoding.DELTA_STRINGS, Effort.SEARCH_AND_HUFFMAN);
                if (rows.expandedSize() == leaf.rows()) {
                    // This encoding knows no matches, so it suits only rows that are listed once.
                    attempt(ValueEncoding.DELTA_STRINGS, Effort.KNOWN_MATCHES_AND_HUFFMAN);
                }
            }
        } else if (values.areNumbers() || rows.hasCycles()) {
            attempt(
                    ValueEncoding.PLAIN,
                    rows.hasCycles() ? Effort.THOROUGH_SEARCH : Effort.KNOWN_MATCHES,
                    Effort.SEARCH,
                    Effort.SEARCH_AND_HUFFMAN);
            if (encoder.savesBytes() && values.is(PrimitiveTypeName.INT64)) {
                attempt(ValueEncoding.PLAIN, Effort.KNOWN_MATCHES_AND_HUFFMAN);
            }
        } else {
            attemptBinaries(ValueEncoding.PLAIN);
        }
    }

    private void attemptInWholeBytes(ValueEncoding encoding, DictionaryCost cost) {
        if (encoder.savesBytes()) {
            attempt(encoding, cost, Effort.KNOWN_MATCHES, Effort.KNOWN_MATCHES_AND_HUFFMAN, Effort.SEARCH_AND_HUFFMAN);
        } else {
            attempt(encoding, cost, Effort.KNOWN_MATCHES, Effort.SEARCH_AND_HUFFMAN);
        }
    }

    private boolean hasLongValues() {
        return values.heldBytes() > (long) MAX_DELTA_VALUE_BYTES * values.count();
    }

    /**
     * Tries an encoding of binaries. For long values it adds a candidate that decides page by page whether zstd
     * searches, because a sample understates what the search finds in a whole page.
     */
    private void attemptBinaries(ValueEncoding encoding) {
        if (!hasLongValues()) {
            attempt(encoding, Effort.KNOWN_MATCHES, Effort.KNOWN_MATCHES_AND_HUFFMAN, Effort.SEARCH_AND_HUFFMAN);
            return;
        }
        attempt(encoding, Effort.KNOWN_MATCHES, Effort.SEARCH_AND_HUFFMAN);
        Candidate searched = candidates.get(candidates.size() - 1);
        candidates.add(new Candidate(
                new Choice(encoding, Effort.SEARCH_AND_HUFFMAN, 0, true),
                searched.bytes() * (1 + SearchBudget.EXTRA_SIZE),
                searched.nanos() * PARTLY_SEARCHED_TIME));
    }

    private static List<Candidate> only(Choice choice) {
        return List.of(new Candidate(choice, 0, 0));
    }

    private void takeSample() {
        // Only repeats need long windows to show.
        int sampleRows = rows.expandedSize() == leaf.rows() ? SAMPLE_ROWS / 2 : SAMPLE_ROWS;
        double repeats = (double) rows.expandedSize() / leaf.rows();
        double sampleRepeats = takeSample(sampleRows, rows.expandedSize() > sampleRows ? WINDOWS : 1);
        if (Math.max(sampleRepeats / repeats, repeats / sampleRepeats) > MAX_SAMPLE_BIAS) {
            // Keys of other shapes lie between the windows.
            sampleRepeats = takeSample(2 * sampleRows, WINDOWS * WINDOWS);
        }
        unseenRepeats = Math.max(1, repeats / sampleRepeats);
    }

    /** Returns how often a row occurs in the sample, on average. */
    private double takeSample(int sampleRows, int windows) {
        sample.clear();
        for (int window = 0, next = 0; window < windows; window++) {
            int start = (int) ((long) rows.indexes().size() * window / windows);
            next = addWindow(Math.max(next, start), sampleRows / windows, SAMPLE_BYTES / windows);
        }
        BitSet sampledRows = new BitSet();
        for (int i = 0; i < sample.indexes().size(); i++) {
            sampledRows.set(sample.indexes().array()[i]);
        }
        return (double) sample.expandedSize() / sampledRows.cardinality();
    }

    /**
     * Adds rows to the sample from index {@code start} of the list, and returns the index where it stopped. It takes
     * fewer rows of a span that repeats, so that each repeats as often in the sample as in the buffer.
     */
    private int addWindow(int start, int maxRows, long maxBytes) {
        int[] indexes = rows.indexes().array();
        int next = start;
        int roomRows = maxRows;
        long roomBytes = maxBytes;
        for (int span = 0; span < rows.spans() && next >= rows.from(span) && roomRows > 0; span++) {
            int times = Math.min(rows.times(span), roomRows);
            for (int count = Math.min(rows.to(span) - next, roomRows / times); count > 0; count /= 2) {
                long bytes = times * encoder.bytesOf(leaf, ValueEncoding.PLAIN, indexes, next, next + count);
                if (bytes <= roomBytes) {
                    sample.addSpan(indexes, next, next + count, times);
                    next += count;
                    roomRows -= count * times;
                    roomBytes -= bytes;
                    break;
                }
            }
        }
        return next;
    }

    private void attempt(ValueEncoding encoding, Effort... efforts) {
        attempt(encoding, DictionaryCost.NONE, efforts);
    }

    /** Encodes the sample, compresses it with each effort, and adds a candidate for each. */
    private void attempt(ValueEncoding encoding, DictionaryCost dictionary, Effort... efforts) {
        double scale = dictionary.idGrowth() * (double) rows.expandedSize() / (double) sample.expandedSize();
        double encoded = encoding.hasRuns() ? rows.indexes().size() : (double) rows.expandedSize();
        double nanos = dictionary.nanos() + encoded * values.count() / leaf.rows() * nanosPerValue(encoding);
        double rawBytes = 0;
        for (int i = 0; i < efforts.length; i++) {
            Effort effort = efforts[i];
            if (i == 0 || effort.knowsMatches() != efforts[i - 1].knowsMatches()) {
                rawBytes = scale * encoder.encodeBody(leaf, sample, encoding, effort.knowsMatches());
            }
            // Bit-packed ids repeat as bytes only by chance.
            boolean findsRepeats = effort != Effort.NONE && encoding != ValueEncoding.DICTIONARY;
            double pageBytes = scale * encoder.compressedSize(effort) / (findsRepeats ? unseenRepeats : 1);
            double bytes = dictionary.bytes() + pageBytes;
            candidates.add(new Candidate(
                    new Choice(encoding, effort, dictionary.maxEntries()),
                    bytes,
                    nanos + zstdNanos(encoding, effort, rawBytes, pageBytes) + NANOS_PER_STORED_BYTE * bytes));
        }
    }

    /**
     * Whether values may recur across keys, which a dictionary needs. It compares a few windows of the buffer, with
     * gaps between them so that the rows of one key are not in two.
     */
    private boolean mayRecur() {
        int stride = leaf.definedCount() / WINDOWS;
        int length = Math.min(WINDOW_VALUES, stride / 2);
        if (length < MIN_WINDOW_VALUES || values.jobDictionary() != null) {
            return true;
        }
        int[] defined = encoder.definedEntries(leaf);
        IntList windows = new IntList();
        for (int window = 0; window < WINDOWS; window++) {
            windows.addAll(defined, window * stride, window * stride + length);
        }
        HashDictionary dictionary = new HashDictionary(values.type());
        double inOneWindow = countByWindows(dictionary, windows.array(), windows.size())[1];
        int distinct = dictionary.entries().count();
        return inOneWindow < (1 - MIN_RECURRING) * distinct || distinct * MANY_OCCURRENCES < windows.size();
    }

    /**
     * Divides the values into windows, and returns how many distinct values occur in exactly one window, in two, and so
     * on. Repeats within a window do not count, since they are likely to be rows of one key.
     */
    private double[] countByWindows(HashDictionary dictionary, int[] indexes, int count) {
        int[] ids = encoder.lookUp(dictionary, values, indexes, count);
        byte[] windowsOfId = new byte[dictionary.entries().count()];
        for (int window = 0, i = 0; window < WINDOWS; window++) {
            for (long end = (long) count * (window + 1) / WINDOWS; i < end; i++) {
                windowsOfId[ids[indexes[i]]] |= (byte) (1 << window);
            }
        }
        double[] valuesIn = new double[WINDOWS + 1];
        for (byte windows : windowsOfId) {
            valuesIn[Integer.bitCount(windows)]++;
        }
        return valuesIn;
    }

    /**
     * Tries the dictionary encodings, unless the dictionary would grow too large. Returns false if hardly any value
     * recurs.
     */
    private boolean attemptDictionary() {
        HashDictionary dictionary = new HashDictionary(values.type());
        double[] valuesIn = countByWindows(dictionary, encoder.definedEntries(leaf), leaf.definedCount());
        if (leaf.definedCount() >= MIN_SAMPLE_ROWS
                && dictionary.entries().count()
                        > MAX_DISTINCT * leaf.definedCount() * rows.expandedSize() / leaf.rows()) {
            return false;
        }
        // The values seen once and twice tell how many were not seen (Chao's estimator), and how soon those will come.
        double unseen = 1 + valuesIn[1] * valuesIn[1] / (2 * valuesIn[2] + 0.1);
        double entries = dictionary.entries().count() - unseen * Math.expm1(-valuesIn[1] * (buffers - 1) / unseen);
        if (entries > maxEntries) {
            return true;
        }
        hasFewValues = entries * MANY_OCCURRENCES < leaf.definedCount()
                && (double) rows.expandedSize() < FEW_REPEATS * leaf.rows();
        DictionaryCost cost = costOf(dictionary, entries);
        if (rows.expandedSize() < (long) MIN_REPEATS_TO_COMPRESS * leaf.rows()) {
            attempt(ValueEncoding.DICTIONARY, cost, Effort.NONE, Effort.SEARCH_AND_HUFFMAN);
        } else {
            attempt(ValueEncoding.DICTIONARY, cost, Effort.SEARCH_AND_HUFFMAN);
        }
        attemptInWholeBytes(ValueEncoding.DICTIONARY_IN_WHOLE_BYTES, cost);
        return true;
    }

    /** One buffer's part of the costs of a dictionary that grows to that size. */
    private DictionaryCost costOf(HashDictionary dictionary, double entries) {
        int sampled = Math.min(dictionary.entries().count(), WINDOW_VALUES);
        int rawBytes = encoder.encodeEntries(dictionary.entries(), sampled);
        int bytes = encoder.compressedSize(Effort.SEARCH_AND_HUFFMAN);
        double scale = entries / sampled / buffers;
        double nanos = lookUpNanos(dictionary, entries)
                + scale
                        * (30.0 * sampled
                                + rawBytes
                                + zstdNanos(ValueEncoding.PLAIN, Effort.SEARCH_AND_HUFFMAN, rawBytes, bytes));
        double idGrowth = (double) RleBitPackingEncoder.bitWidth((int) entries - 1)
                / RleBitPackingEncoder.bitWidth(dictionary.entries().count() - 1);
        return new DictionaryCost(scale * bytes, nanos, (int) Math.max(CACHED_ENTRIES, 4 * entries), idGrowth);
    }

    /** Text without an id in the job's dictionary is hashed and compared byte by byte. */
    private double lookUpNanos(HashDictionary dictionary, double entries) {
        if (dictionary.hasRange()) {
            return leaf.definedCount();
        }
        double perValue = values.jobDictionary() != null ? 1.5 : values.areNumbers() ? 4 : 10;
        return perValue * (entries > CACHED_ENTRIES ? 2 : 1) * leaf.definedCount() + 0.7 * bytesWithoutIds;
    }

    private double nanosPerValue(ValueEncoding encoding) {
        return switch (encoding) {
            case PLAIN -> values.areNumbers() ? 1 : 6;
            case DELTA_IN_WHOLE_BYTES -> 1.5;
            case DICTIONARY, DICTIONARY_IN_WHOLE_BYTES, BOOLEAN_RUNS -> 2;
            case DELTA -> 2.5;
            case DELTA_LENGTHS -> 3;
            case DELTA_STRINGS -> 12;
        };
    }

    /**
     * A model of zstd's time. Plain integers and lengths cost extra, because their repeated high bytes are many short
     * matches.
     */
    private double zstdNanos(ValueEncoding encoding, Effort effort, double rawBytes, double bytes) {
        boolean floats = values.is(PrimitiveTypeName.FLOAT) || values.is(PrimitiveTypeName.DOUBLE);
        double shortMatches = encoding == ValueEncoding.PLAIN && !floats ? 5 * bytes : 0;
        return switch (effort) {
            case NONE -> 0;
            case KNOWN_MATCHES -> 0.05 * rawBytes;
            case KNOWN_MATCHES_AND_HUFFMAN -> 0.05 * rawBytes + bytes;
            case SEARCH -> 0.6 * rawBytes + shortMatches;
            case SEARCH_AND_HUFFMAN, LONGER_SEARCH -> 0.6 * rawBytes + 1.2 * bytes + shortMatches;
            case THOROUGH_SEARCH -> rawBytes + 2 * bytes + 2 * shortMatches;
        };
    }
}
