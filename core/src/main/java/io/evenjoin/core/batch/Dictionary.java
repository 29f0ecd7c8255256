package io.evenjoin.core.batch;

import java.io.Serializable;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.UUID;
import java.util.WeakHashMap;

/**
 * The frequent values of one column of bytes, numbered from zero. It is fixed before any row moves and is the same in
 * every task of a job, so an id can stand for its value from the input's pages through the shuffle to the result's.
 * Only the dictionary of a computed column is {@link #growing}. It belongs to one task, and an id keeps its value
 * there.
 *
 * <p>It affects speed only: a value that it lacks travels as itself. For that reason it may refuse any value, and does
 * refuse one whose hash falls into a crowded part of its index. No choice of values can make a look-up slow.
 */
public final class Dictionary implements Serializable {
    /** The id of a value that is not in the dictionary. */
    public static final int ABSENT = -1;

    public static final int MAX_ENTRIES = Character.MAX_VALUE;

    private static final long serialVersionUID = 1;
    private static final int MAX_PROBES = 16;

    /** The dictionaries that this JVM's tasks have deserialised and still use, so that they share one copy of each. */
    private static final Map<UUID, WeakReference<Dictionary>> SHARED = new WeakHashMap<>();

    private final int[] offsets;
    private final byte[] bytes;

    /**
     * The entries' lengths, indexed by id plus one. They are read for every row's size, so they are 16 bits wide to
     * stay in the cache.
     */
    private final char[] lengths;

    /** An open-addressing index. A cell has an id plus one, or zero. */
    private final char[] cells;

    /** It is the same in all copies of a dictionary. It is null if that is growing, and so cannot be shared. */
    private UUID identity;

    private int size;
    private int maxLength;

    /** Makes a dictionary of the distinct values at these positions, in their order, up to {@link #MAX_ENTRIES}. */
    public Dictionary(BytesColumn values, int[] positions) {
        this(
                Math.min(positions.length, MAX_ENTRIES),
                values.valueBytes(positions, 0, Math.min(positions.length, MAX_ENTRIES)));
        int most = offsets.length - 1;
        for (int i = 0; i < most; i++) {
            add(values.bytes(), values.offsets()[positions[i]], values.length(positions[i]));
        }
        identity = UUID.randomUUID();
    }

    private Dictionary(int maxEntries, long maxBytes) {
        offsets = new int[maxEntries + 1];
        lengths = new char[maxEntries + 1];
        bytes = new byte[Math.toIntExact(maxBytes + BytesColumn.SLACK_BYTES)];
        cells = new char[Integer.highestOneBit(maxEntries + 1) * 4];
    }

    private Dictionary(UUID identity, ByteBuffer from) {
        this.identity = identity;
        size = from.getInt();
        maxLength = from.getInt();
        offsets = new int[from.getInt()];
        lengths = new char[offsets.length];
        cells = new char[from.getInt()];
        bytes = new byte[from.getInt()];
        from.get(bytes).asIntBuffer().get(offsets);
        from.position(from.position() + Integer.BYTES * offsets.length)
                .asCharBuffer()
                .get(lengths)
                .get(cells);
    }

    /** An empty dictionary, for {@link #add}. */
    public static Dictionary growing(int maxBytes) {
        return new Dictionary(MAX_ENTRIES, maxBytes);
    }

    public int size() {
        return size;
    }

    /** The entries by id. They all differ, and none is null. */
    public BytesColumn entries() {
        return new BytesColumn(offsets, bytes, null);
    }

    public int maxLength() {
        return maxLength;
    }

    /** The length of an entry, or zero for {@link #ABSENT}. */
    public int length(int id) {
        return lengths[id + 1];
    }

    /** Adds the length of each of the first ids to its sum. */
    void addLengths(int[] ids, int count, long[] sums) {
        for (int i = 0; i < count; i++) {
            sums[i] += length(ids[i]);
        }
    }

    /** Returns the id of the value at {@code source[from .. from + length)}, after which the array must have slack. */
    public int idOf(byte[] source, int from, int length) {
        int cell = length > maxLength ? ABSENT : cellOf(source, from, length);
        return cell == ABSENT ? ABSENT : cells[cell] - 1;
    }

    /** Like {@link #idOf}, but first adds a new value if there is room for it. */
    public int add(byte[] source, int from, int length) {
        int cell = cellOf(source, from, length);
        if (cell != ABSENT && cells[cell] == 0 && hasRoomFor(length)) {
            System.arraycopy(source, from, bytes, offsets[size], length);
            offsets[size + 1] = offsets[size] + length;
            cells[cell] = (char) ++size;
            lengths[size] = (char) length;
            maxLength = Math.max(maxLength, length);
        }
        return cell == ABSENT ? ABSENT : cells[cell] - 1;
    }

    private boolean hasRoomFor(int length) {
        return size + 1 < offsets.length
                && length <= Math.min(Character.MAX_VALUE, bytes.length - BytesColumn.SLACK_BYTES - offsets[size]);
    }

    /**
     * Serialises the dictionary as one byte array. Every task deserialises it, and Java would read its int and char
     * arrays one element at a time.
     */
    private Object writeReplace() {
        ByteBuffer to = ByteBuffer.allocate(Integer.BYTES * (5 + offsets.length)
                + bytes.length
                + Character.BYTES * (lengths.length + cells.length));
        to.putInt(size)
                .putInt(maxLength)
                .putInt(offsets.length)
                .putInt(cells.length)
                .putInt(bytes.length);
        to.put(bytes).asIntBuffer().put(offsets);
        to.position(to.position() + Integer.BYTES * offsets.length)
                .asCharBuffer()
                .put(lengths)
                .put(cells);
        return new Serialized(identity, to.array());
    }

    private record Serialized(UUID identity, byte[] bytes) implements Serializable {
        private Object readResolve() {
            if (identity == null) {
                return new Dictionary(null, ByteBuffer.wrap(bytes));
            }
            synchronized (SHARED) {
                WeakReference<Dictionary> known = SHARED.remove(identity);
                Dictionary dictionary = known == null ? null : known.get();
                dictionary = dictionary == null ? new Dictionary(identity, ByteBuffer.wrap(bytes)) : dictionary;
                // The entry lasts as long as its key, which only this dictionary holds.
                SHARED.put(dictionary.identity, new WeakReference<>(dictionary));
                return dictionary;
            }
        }
    }

    /** Returns the cell that has this value or is free for it, or {@link #ABSENT} if none is near enough. */
    private int cellOf(byte[] source, int from, int length) {
        int first = (int) (hash(source, from, length) >>> Integer.SIZE);
        for (int probe = 0; probe < MAX_PROBES; probe++) {
            int cell = (first + probe) & (cells.length - 1);
            int id = cells[cell] - 1;
            if (id == ABSENT || (length(id) == length && Words.equal(bytes, offsets[id], source, from, length))) {
                return cell;
            }
        }
        return ABSENT;
    }

    private static long hash(byte[] source, int from, int length) {
        long hash = length;
        int done = 0;
        for (; length - done > Long.BYTES; done += Long.BYTES) {
            hash = mix(hash ^ Words.get(source, from + done));
        }
        return mix(hash ^ (Words.get(source, from + done) & Words.mask(length - done))) * Words.GOLDEN_RATIO;
    }

    private static long mix(long word) {
        long product = word * Words.GOLDEN_RATIO;
        return product ^ product >>> 29;
    }
}
