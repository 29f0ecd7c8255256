package io.evenjoin.storage.partitioned;

import static io.evenjoin.core.result.RowPairs.PADDING;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.result.ResultColumn;
import java.util.Arrays;
import java.util.List;

/**
 * A cache in front of a {@link FolderIndex}, which would otherwise make a row of Spark's for every result row. Its key
 * has two words for each partition column, which hold a number, a dictionary id, or a text of up to 15 bytes. A row
 * with a longer text goes past the cache, and a long run of collisions only costs a look-up.
 */
public final class CachedFolderIndex implements FolderIndex {
    private static final int MIN_SLOT_BITS = 10;
    private static final int MAX_SLOT_BITS = 18;
    private static final int SLOTS_PER_FOLDER = 3;
    private static final int MAX_PROBES = 8;
    private static final int MAX_TEXT_BYTES = 15;

    /** The top byte of a value's second word says what it is. That of an empty slot is zero. */
    private static final int KIND_SHIFT = 56;

    private static final long NULL = 1;
    private static final long NUMBER = 2;
    private static final long ID = 3;
    private static final long EMPTY_TEXT = 4;

    private final FolderIndex index;
    private final ResultColumn[] columns;
    private final Dictionary[] dictionaries;
    private final long[] key;
    private int slotBits;
    private long[] keys;
    private int[] folders;

    public CachedFolderIndex(FolderIndex index, List<ResultColumn> columns) {
        this.index = index;
        this.columns = columns.toArray(ResultColumn[]::new);
        this.dictionaries = new Dictionary[columns.size()];
        this.key = new long[2 * columns.size()];
        resize(MIN_SLOT_BITS);
    }

    /** Forgets what it has cached. */
    private void resize(int bits) {
        slotBits = bits;
        keys = new long[key.length << bits];
        folders = new int[1 << bits];
    }

    @Override
    public int of(Batch left, int leftRow, Batch right, int rightRow) {
        long hash = 0;
        for (int i = 0; i < columns.length; i++) {
            boolean isLeft = columns[i].side() == Side.LEFT;
            if (!setKey(i, isLeft ? left : right, isLeft ? leftRow : rightRow)) {
                return index.of(left, leftRow, right, rightRow);
            }
            hash = ((hash ^ key[2 * i]) * Words.GOLDEN_RATIO ^ key[2 * i + 1]) * Words.GOLDEN_RATIO;
        }
        int slot = (int) (hash >>> (Long.SIZE - slotBits));
        for (int probe = 1; !holdsKey(slot); probe++) {
            if (keys[slot * key.length + 1] == 0 || probe == MAX_PROBES) {
                return keep(slot, index.of(left, leftRow, right, rightRow));
            }
            slot = (slot + 1) & (folders.length - 1);
        }
        return folders[slot];
    }

    private boolean holdsKey(int slot) {
        for (int word = 0; word < key.length; word++) {
            if (keys[slot * key.length + word] != key[word]) {
                return false;
            }
        }
        return true;
    }

    private int keep(int slot, int folder) {
        folders[slot] = folder;
        System.arraycopy(key, 0, keys, slot * key.length, key.length);
        if (folder > folders.length / SLOTS_PER_FOLDER && slotBits < MAX_SLOT_BITS) {
            resize(slotBits + 2);
        }
        return folder;
    }

    @Override
    public String path(int folder) {
        return index.path(folder);
    }

    @Override
    public List<String> values(int folder) {
        return index.values(folder);
    }

    /** Returns false if the value does not fit. */
    private boolean setKey(int i, Batch batch, int row) {
        Column column = row == PADDING ? null : batch.column(columns[i].index());
        if (column == null || column.isNull(row)) {
            return setKey(i, NULL, 0, 0);
        }
        if (column instanceof LongColumn numbers) {
            return setKey(i, NUMBER, numbers.values()[row], 0);
        }
        if (column instanceof DictionaryColumn encoded) {
            if (encoded.dictionary() != dictionaries[i]) {
                dictionaries[i] = encoded.dictionary();
                Arrays.fill(keys, 0);
            }
            int id = encoded.ids()[row];
            return id == Dictionary.ABSENT ? setText(i, encoded.others(), row) : setKey(i, ID, id, 0);
        }
        return setText(i, (BytesColumn) column, row);
    }

    private boolean setText(int i, BytesColumn texts, int row) {
        int from = texts.offsets()[row];
        int length = texts.length(row);
        return length <= MAX_TEXT_BYTES
                && setKey(
                        i,
                        EMPTY_TEXT + length,
                        word(texts, from, length),
                        word(texts, from + Long.BYTES, length - Long.BYTES));
    }

    private boolean setKey(int i, long kind, long first, long second) {
        key[2 * i] = first;
        key[2 * i + 1] = kind << KIND_SHIFT | second;
        return true;
    }

    private static long word(BytesColumn texts, int from, int bytes) {
        return bytes <= 0 ? 0 : Words.get(texts.bytes(), from) & Words.mask(Math.min(bytes, Long.BYTES));
    }
}
