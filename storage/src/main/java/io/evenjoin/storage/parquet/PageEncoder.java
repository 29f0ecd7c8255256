package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import io.evenjoin.storage.parquet.IndexList.Repeats;
import io.evenjoin.storage.parquet.PageCompressor.Effort;
import java.util.function.Consumer;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * Encodes buffered rows of a leaf column as pages. One serves all columns of a writer, so that its scratch space stays
 * in the CPU cache.
 *
 * <pre>
 *                            +--> repetition levels ------+
 *   rows --> their entries --+--> definition levels ------+--> body --> PageCompressor
 *                            +--> values, without nulls --+
 * </pre>
 */
final class PageEncoder implements AutoCloseable {
    record DataPage(Page page, Encoding encoding, long rows, int entries, int nulls) {}

    private final PageCompressor compressor;
    private final boolean savesBytes;
    private final PageBody body = new PageBody();
    private final ByteList out = body.literals();
    private final BinaryEncoder binaries = new BinaryEncoder();
    private final RleBitPackingEncoder rle = new RleBitPackingEncoder();
    private final DeltaEncoder delta = new DeltaEncoder();
    private final IndexList entries = new IndexList();
    private final IndexList defined = new IndexList();
    private final IntList expanded = new IntList();
    private final IntList firstPlaces = new IntList();
    private final IntList identity = new IntList();
    private final IntList definedOnce = new IntList();

    /** The dictionary id of each buffered entry, from the latest {@link #lookUp}. */
    private final IntList ids = new IntList();

    private int idBits;
    private ValueEncoding bodyEncoding;
    /** Whether the body is run-length encoded. It then has no known matches, and only a search can find any. */
    private boolean hasRuns;

    /**
     * The rest of the page, which is not written out: {@code moreCycles} copies of the body's last {@code cycleBytes}.
     */
    private int cycleBytes;

    private int moreCycles;

    /** The rows of the page that is being cut, and of the one before it. */
    private IndexList page = new IndexList();

    private IndexList previousPage = new IndexList();

    PageEncoder(FileOptions options) {
        compressor = new PageCompressor(options.snappy());
        savesBytes = options.savesBytes() && !options.snappy();
    }

    /** See {@link FileOptions}. Snappy's pages are made from zstd's, and would gain nothing by more work on those. */
    boolean savesBytes() {
        return savesBytes;
    }

    PageCompressor compressor() {
        return compressor;
    }

    CompressionCodec codec() {
        return compressor.codec();
    }

    /** Returns an array that begins with the numbers from zero to that count. */
    int[] identity(int count) {
        identity.addRange(identity.size(), Math.max(identity.size(), count));
        return identity.array();
    }

    /** Lists the indexes of the leaf's entries that are not null. */
    int[] definedEntries(LeafBuffer leaf) {
        int count = leaf.values().count();
        if (!leaf.hasNulls()) {
            return identity(count);
        }
        definedOnce.truncate(0);
        leaf.addDefined(identity(count), 0, count, definedOnce);
        return definedOnce.array();
    }

    /** Looks up the values at {@code indexes[0 .. count)}, for the next pages, and returns the id of each value. */
    int[] lookUp(ChunkDictionary dictionary, Values values, int[] indexes, int count) {
        dictionary.lookUp(values, indexes, count, ids.scratch(values.count()));
        idBits = RleBitPackingEncoder.bitWidth(dictionary.entries().count() - 1);
        return ids.array();
    }

    Page dictionaryPage(Values entries, PageMemory memory) {
        encodeEntries(entries, entries.count());
        return compressor.dictionaryPage(body, entries.count(), memory);
    }

    /** Encodes the first entries of a dictionary as a page's body, and returns its size. */
    int encodeEntries(Values entries, int count) {
        body.clear();
        hasRuns = false;
        writePlain(entries, identity(count), count, Repeats.NONE, false);
        return body.size();
    }

    /**
     * Encodes the rows as pages of about that size, before compression. A span is divided between its repeats, and only
     * if it fits in no page, because each part stores the values again.
     */
    void encodePages(
            LeafBuffer leaf,
            IndexList rows,
            EncodingChooser.Choice choice,
            int pageBytes,
            PageMemory memory,
            Consumer<DataPage> pages) {
        new PageCutter(leaf, choice, pageBytes, memory, pages).cut(rows);
    }

    /** The same for rows that have no value, as pages of a chunk whose dictionary does not exist yet. */
    void encodeNullsForDictionary(
            LeafBuffer leaf, IndexList rows, int pageBytes, PageMemory memory, Consumer<DataPage> pages) {
        idBits = 1;
        var choice = new EncodingChooser.Choice(ValueEncoding.DICTIONARY, Effort.SEARCH_AND_HUFFMAN, 0);
        encodePages(leaf, rows, choice, pageBytes, memory, pages);
    }

    /** About the bytes that the rows at {@code rows[from .. to)} take once in a page. */
    long bytesOf(LeafBuffer leaf, ValueEncoding encoding, int[] rows, int from, int to) {
        Values values = leaf.values();
        int length = values.width() > 0 ? values.width() : values.fixedLength();
        boolean varying = length == BytesColumn.VARIABLE && !encoding.hasRuns();
        long count = (long) to - from;
        long bytes = 0;
        if (leaf.isRepeated() || varying) {
            count = 0;
            int[] offsets = values.offsets();
            for (int i = from; i < to; i++) {
                int first = leaf.firstEntry(rows[i]);
                int end = leaf.firstEntry(rows[i] + 1);
                count += end - first;
                bytes += varying ? offsets[end] - offsets[first] : 0;
            }
        }
        if (!encoding.hasRuns()) {
            return bytes + count * Math.max(Integer.BYTES, length);
        }
        // One byte for each entry covers a list's levels, and also keeps a page's entry count within an int.
        int bits = (leaf.isRepeated() ? Byte.SIZE : 1) + (encoding.isDictionary() ? idBits(encoding) : 1);
        return count == 1 ? 0 : 1 + count * bits / Byte.SIZE;
    }

    /**
     * Encodes the rows as one page's body, which stays valid until the next call, and returns its size.
     *
     * @param withMatches what {@link Effort#knowsMatches} says of the efforts with which it will be compressed
     */
    int encodeBody(LeafBuffer leaf, IndexList rows, ValueEncoding encoding, boolean withMatches) {
        encodeUpToLastCycle(leaf, rows, encoding, withMatches);
        out.repeatFrom(out.size() - cycleBytes, 1 + moreCycles);
        return body.size();
    }

    private void encodeUpToLastCycle(LeafBuffer leaf, IndexList rows, ValueEncoding encoding, boolean withMatches) {
        body.clear();
        cycleBytes = 0;
        moreCycles = 0;
        IndexList all = rows;
        if (leaf.isRepeated()) {
            leaf.listEntries(rows, entries);
            all = entries;
            rle.writeWithLength(leaf.repetitions(), all, leaf.descriptor().getMaxRepetitionLevel(), out);
        }
        int maxLevel = leaf.descriptor().getMaxDefinitionLevel();
        IndexList notNull = all;
        if (leaf.hasNulls() && maxLevel == 1 && all.isExpanded()) {
            defined.clear();
            rle.writeBitsWithLength(leaf.definitions(), all.indexes().array(), all.to(0), defined.indexes(), out);
            defined.endSpan(1);
            notNull = defined;
        } else if (leaf.hasNulls()) {
            rle.writeWithLength(leaf.definitions(), all, maxLevel, out);
            leaf.listDefined(all, defined);
            notNull = defined;
        } else {
            RleBitPackingEncoder.writeRunWithLength(maxLevel, Math.toIntExact(all.expandedSize()), out);
        }
        // A page of only nulls is PLAIN, because some readers reject a delta page without values. A dictionary encoding
        // stays, because its pages must be consecutive.
        bodyEncoding = notNull.expandedSize() > 0 || encoding.hasRuns() ? encoding : ValueEncoding.PLAIN;
        writeValues(leaf.values(), notNull, bodyEncoding, withMatches);
    }

    /** The encoding of the latest body, which is PLAIN if the one that was asked for could not hold its values. */
    ValueEncoding bodyEncoding() {
        return bodyEncoding;
    }

    /** The size of the latest body after compression. */
    int compressedSize(Effort effort) {
        return compressor.compress(body, forBody(effort));
    }

    @Override
    public void close() {
        compressor.close();
    }

    private DataPage encodePage(LeafBuffer leaf, IndexList rows, EncodingChooser.Choice choice, PageMemory memory) {
        encodeUpToLastCycle(leaf, rows, choice.encoding(), choice.effort().knowsMatches());
        int count = Math.toIntExact((leaf.isRepeated() ? entries : rows).expandedSize());
        int nulls = leaf.hasNulls() ? count - (int) defined.expandedSize() : 0;
        Encoding encoding = bodyEncoding.inParquet();
        return new DataPage(
                compressor.dataPage(body, cycleBytes, moreCycles, count, encoding, forBody(choice.effort()), memory),
                encoding,
                rows.expandedSize(),
                count,
                nulls);
    }

    private Effort forBody(Effort effort) {
        return hasRuns ? effort.withSearch() : effort;
    }

    private int idBits(ValueEncoding encoding) {
        return encoding == ValueEncoding.DICTIONARY ? idBits : (idBits + Byte.SIZE - 1) & -Byte.SIZE;
    }

    private void writeValues(Values values, IndexList order, ValueEncoding encoding, boolean withMatches) {
        hasRuns = encoding.hasRuns() && !(encoding == ValueEncoding.DICTIONARY_IN_WHOLE_BYTES && order.isExpanded());
        if (hasRuns) {
            writeRuns(values, order, encoding);
            return;
        }
        int[] rows = order.expand(expanded);
        int count = (int) order.expandedSize();
        boolean byRows = withMatches && (values.areNumbers() || encoding.isDictionary());
        Repeats repeats = byRows ? order.repeatsIn(rows, firstPlaces.scratch(values.count())) : Repeats.NONE;
        switch (encoding) {
            case DICTIONARY_IN_WHOLE_BYTES -> {
                out.write(idBits(encoding));
                WholeByteEncoder.writeIds(ids.array(), idBits(encoding) / Byte.SIZE, rows, count, repeats, body);
            }
            case DELTA, DELTA_IN_WHOLE_BYTES -> {
                boolean written = encoding == ValueEncoding.DELTA
                        ? delta.writeIntegers(values, rows, count, out)
                        : WholeByteEncoder.writeDifferences(values, rows, count, repeats, body);
                if (!written) {
                    bodyEncoding = ValueEncoding.PLAIN;
                    writePlain(values, rows, count, repeats, withMatches);
                }
            }
            case DELTA_LENGTHS -> {
                delta.writeLengths(values, rows, count, out);
                binaries.write(values, rows, count, false, withMatches, body);
            }
            case DELTA_STRINGS -> delta.writePrefixesAndSuffixes(values, rows, count, body);
            default -> writePlain(values, rows, count, repeats, withMatches);
        }
    }

    /** Writes dictionary ids or booleans as runs and bit-packed groups, without expanding the spans that repeat. */
    private void writeRuns(Values values, IndexList order, ValueEncoding encoding) {
        if (encoding == ValueEncoding.BOOLEAN_RUNS) {
            rle.writeWithLength(bitsOf(values), order, 1, out);
        } else {
            out.write(idBits(encoding));
            cycleBytes = rle.writeUpToLastCycle(ids.array(), order, idBits(encoding), out);
            moreCycles = cycleBytes == 0 ? 0 : order.times(order.spans() - 1) - 1;
        }
    }

    private int[] bitsOf(Values booleans) {
        int[] bits = ids.scratch(booleans.count());
        long[] numbers = booleans.numbers();
        for (int i = 0; i < booleans.count(); i++) {
            bits[i] = (int) numbers[i];
        }
        return bits;
    }

    private void writePlain(Values values, int[] indexes, int count, Repeats repeats, boolean withMatches) {
        if (values.is(PrimitiveTypeName.BOOLEAN)) {
            writePlainBooleans(values.numbers(), indexes, count);
        } else if (values.areNumbers()) {
            if (savesBytes && values.is(PrimitiveTypeName.INT64)) {
                body.startNumbers(HighBytes.lowBytes(values.min(), values.max()));
            }
            WholeByteEncoder.writePlain(values, indexes, count, repeats, body);
        } else {
            binaries.write(values, indexes, count, values.width() == 0, withMatches, body);
        }
    }

    private void writePlainBooleans(long[] bits, int[] indexes, int count) {
        for (int from = 0; from < count; from += Long.SIZE) {
            int size = Math.min(Long.SIZE, count - from);
            long word = 0;
            for (int i = 0; i < size; i++) {
                word |= bits[indexes[from + i]] << i;
            }
            out.writeNumber(word, (size + Byte.SIZE - 1) / Byte.SIZE);
        }
    }

    /** Divides one buffer into pages. */
    private final class PageCutter {
        private final LeafBuffer leaf;
        private final EncodingChooser.Choice choice;
        private final int pageBytes;
        private final PageMemory memory;
        private final Consumer<DataPage> pages;
        private long usedBytes;
        private DataPage previous;

        PageCutter(
                LeafBuffer leaf,
                EncodingChooser.Choice choice,
                int pageBytes,
                PageMemory memory,
                Consumer<DataPage> pages) {
            this.leaf = leaf;
            this.choice = choice;
            this.pageBytes = pageBytes;
            this.memory = memory;
            this.pages = pages;
        }

        void cut(IndexList rows) {
            if (rows.isExpanded()
                    && bytesOf(leaf, choice.encoding(), rows.indexes().array(), 0, rows.to(0)) <= 2L * pageBytes) {
                pages.accept(encodePage(leaf, rows, choice, memory));
                return;
            }
            page.clear();
            for (int span = 0; span < rows.spans(); span++) {
                add(rows.indexes().array(), rows.from(span), rows.to(span), rows.times(span));
            }
            endPage();
        }

        private void add(int[] rows, int from, int to, int times) {
            long bytes = bytesOf(leaf, choice.encoding(), rows, from, to);
            if (times == 1 && bytes > 2L * pageBytes && to - from > 1) {
                add(rows, from, (from + to) >>> 1, 1);
                add(rows, (from + to) >>> 1, to, 1);
                return;
            }
            int maxTimes = (int) Math.max(1, bytes == 0 ? times : pageBytes / bytes);
            for (int left = times; left > 0; left -= maxTimes) {
                int repeats = Math.min(left, maxTimes);
                if (page.spans() > 0 && usedBytes + bytes * repeats > pageBytes) {
                    endPage();
                }
                page.addSpan(rows, from, to, repeats);
                usedBytes += bytes * repeats;
            }
        }

        private void endPage() {
            if (previous == null || !page.hasSameSpans(previousPage)) {
                previous = encodePage(leaf, page, choice, memory);
            }
            pages.accept(previous);
            IndexList ended = page;
            page = previousPage;
            previousPage = ended;
            page.clear();
            usedBytes = 0;
        }
    }
}
