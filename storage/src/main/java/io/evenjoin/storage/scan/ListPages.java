package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.storage.nested.EntryFormat;
import io.evenjoin.storage.nested.LeafPath;
import io.evenjoin.storage.scan.PageReader.Page;
import java.util.Arrays;

/**
 * Presents a leaf within a list or a map as a flat column of bytes, each value a row's entries in their
 * {@link EntryFormat}. A row may span the file's pages, so all of the chunk is one page here, of which {@link #limit}
 * assembles a bounded part at a time. A row is known to be whole only once the next has begun, or the chunk has ended.
 *
 * <pre>
 *   bytes    | read | read | whole | whole | whole | begun
 *   starts                  ^ first                 ^ begun - 1
 * </pre>
 */
final class ListPages implements Pages, Decoder {
    /** No more than about this is assembled at once, unless one row is larger. */
    private static final int WINDOW_BYTES = 256 << 10;

    private final EntryFormat format;
    private final EntryBlock block;
    private final Dictionary dictionary;
    private final long chunkRows;
    private final WantedRows wanted = new WantedRows();

    /** The rows of the chunk up to the end of the latest page, and those that were read or skipped. */
    private long pageEnd;

    private long position;

    /** The block's next entry and value, and the bytes of all its values. */
    private int entry;

    private int value;
    private long blockBytes;
    private boolean ended;

    private byte[] bytes = new byte[SLACK_BYTES];
    private int size;
    private int[] starts = new int[1];
    private int first;
    private int begun;

    ListPages(PageReader pages, StoredLeaf leaf, long chunkEntries, long chunkRows) {
        LeafPath path = leaf.path();
        format = new EntryFormat(path.maxRepetition(), path.maxDefinition());
        block = new EntryBlock(pages, leaf, format, chunkEntries, chunkRows);
        dictionary = leaf.column().dictionary();
        this.chunkRows = chunkRows;
    }

    @Override
    public Page next(long rowsAhead) {
        skip(pageEnd + rowsAhead - position);
        int rows = (int) Math.min(chunkRows - position, Integer.MAX_VALUE);
        pageEnd = position + rows;
        return Page.withoutNulls(rowsAhead, rows, this);
    }

    @Override
    public void wantOnly(long rowsAhead, int[] positions, int kept) {
        wanted.set(position + rowsAhead, positions, kept);
    }

    @Override
    public long heldBytes() {
        return block.heldBytes() + bytes.length + (long) Integer.BYTES * starts.length;
    }

    @Override
    public int limit(int most) {
        long known = wanted.knownFrom(position);
        int count = known == 0 ? most : (int) Math.min(most, known);
        if (needsMore(count)) {
            dropReadRows();
            do {
                if (entry < block.entries() || nextBlock()) {
                    advance(known > 0);
                }
            } while (needsMore(count));
        }
        return Math.min(count, wholeRows());
    }

    @Override
    public void read(long[] values, int count) {
        for (int i = 0; i < count; i++) {
            values[i] = ByteRange.of(starts[first + i], starts[first + i + 1] - starts[first + i]);
        }
        handOut(values, count, count);
    }

    @Override
    public void readAt(long[] values, int count, int[] positions, int kept) {
        for (int i = 0; i < kept; i++) {
            int row = first + positions[i];
            values[i] = ByteRange.of(starts[row], starts[row + 1] - starts[row]);
        }
        handOut(values, count, kept);
    }

    @Override
    public boolean hasIds() {
        return dictionary != null;
    }

    @Override
    public byte[] bytes() {
        return bytes;
    }

    private void handOut(long[] values, int count, int kept) {
        if (dictionary != null) {
            DecodedDictionary.translate(dictionary, bytes, values, kept);
        }
        first += count;
        position += count;
    }

    private int wholeRows() {
        return Math.max(0, begun - first - (ended ? 0 : 1));
    }

    private boolean needsMore(int count) {
        return !ended && wholeRows() < count && (wholeRows() == 0 || size - starts[first] < WINDOW_BYTES);
    }

    private boolean nextBlock() {
        ended = !block.advance();
        if (!ended) {
            entry = 0;
            value = 0;
            blockBytes = block.valueBytes();
        }
        return !ended;
    }

    /** Moves to the first entry of a row, which the chunk must have, without assembling those before it. */
    private void skip(long rows) {
        position += rows;
        if (rows < begun - first) {
            first += (int) rows;
            return;
        }
        long left = rows - (begun - first);
        first = begun;
        while (entry < block.entries() || nextBlock()) {
            if (entry == 0 && block.rows() <= left) {
                left -= block.rows();
                entry = block.entries();
                continue;
            }
            int header = block.headers()[entry];
            if (format.repetition(header) == 0 && left-- == 0) {
                return;
            }
            value += format.values(header);
            entry++;
        }
    }

    /** Moves the unread rows to the front. The array that a huge row needed is let go. */
    private void dropReadRows() {
        int from = starts[first];
        size -= from;
        boolean shrinks = bytes.length > PageReader.OVERSIZED_BYTES && size < bytes.length / 4;
        byte[] target = shrinks ? new byte[size + SLACK_BYTES] : bytes;
        System.arraycopy(bytes, from, target, 0, size);
        bytes = target;
        begun -= first;
        for (int row = 0; row <= begun; row++) {
            starts[row] = starts[first + row] - from;
        }
        first = 0;
    }

    /** Takes at least one of the block's entries. */
    private void advance(boolean selectively) {
        int end = block.entries();
        if (selectively) {
            long nextRow = position + begun - first;
            long row = beginsRow(entry) ? nextRow : nextRow - 1;
            if (wanted.firstFrom(row) > row) {
                passOver(wanted.firstFrom(row) - nextRow);
                return;
            }
            for (end = entry + 1; end < block.entries() && !beginsRow(end); ) {
                end++;
            }
        }
        // A few ids of a dictionary can stand for gigabytes.
        assemble(blockBytes > WINDOW_BYTES ? entry + 1 : end);
    }

    private boolean beginsRow(int index) {
        return format.repetition(block.headers()[index]) == 0;
    }

    /** Leaves out the rest of the current row and that many more, as far as the block has them. They get no bytes. */
    private void passOver(long rows) {
        makeRoomForStarts(block.entries());
        int[] headers = block.headers();
        int most = (int) Math.min(rows, EntryBlock.MAX_ENTRIES);
        int passed = 0;
        int values = 0;
        int i = entry;
        for (int end = block.entries(); i < end && passed + rowsBegunBy(headers[i]) <= most; i++) {
            passed += rowsBegunBy(headers[i]);
            values += format.values(headers[i]);
        }
        Arrays.fill(starts, begun, begun + passed + 1, size);
        begun += passed;
        value += values;
        entry = i;
    }

    private void makeRoomForStarts(int end) {
        if (begun + end - entry >= starts.length) {
            starts = Arrays.copyOf(starts, 2 * begun + end - entry + 1);
        }
    }

    /** Appends the block's entries up to that one. */
    private void assemble(int end) {
        long valueBytes =
                blockBytes > WINDOW_BYTES ? ByteRange.length(valueAt(block.headers()[entry], value)) : blockBytes;
        long needed = size + valueBytes + (long) (end - entry) * EntryFormat.MAX_OWN_BYTES + SLACK_BYTES;
        if (needed > bytes.length) {
            bytes = Arrays.copyOf(
                    bytes, Math.toIntExact(Math.max(needed, Math.min(needed * 3 / 2, Integer.MAX_VALUE - 8))));
        }
        makeRoomForStarts(end);
        if (block.holdsBytes()) {
            assembleBytes(end);
        } else {
            assembleNumbers(end);
        }
        starts[begun] = size;
        entry = end;
    }

    private void assembleNumbers(int end) {
        int[] headers = block.headers();
        int at = size;
        int rows = begun;
        int next = value;
        for (int i = entry; i < end; i++) {
            int header = headers[i];
            rows = noteStart(header, rows, at);
            at = format.putNumber(header, valueAt(header, next), bytes, at);
            next += format.values(header);
        }
        size = at;
        begun = rows;
        value = next;
    }

    private void assembleBytes(int end) {
        byte[] source = block.bytes();
        int[] headers = block.headers();
        for (int i = entry; i < end; i++) {
            int header = headers[i];
            long range = valueAt(header, value);
            begun = noteStart(header, begun, size);
            size = format.putBytes(header, source, ByteRange.start(range), ByteRange.length(range), bytes, size);
            value += format.values(header);
        }
    }

    /** The value of an entry, or zero for a null. Like {@link #noteStart}, it has no branch to mispredict. */
    private long valueAt(int header, int index) {
        return block.values()[index] & -format.values(header);
    }

    /** Returns the number of rows that have begun with this entry. */
    private int noteStart(int header, int rows, int at) {
        starts[rows] = at;
        return rows + rowsBegunBy(header);
    }

    private int rowsBegunBy(int header) {
        return (format.repetition(header) - 1) >>> (Integer.SIZE - 1);
    }
}
