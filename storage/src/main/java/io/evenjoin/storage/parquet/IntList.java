package io.evenjoin.storage.parquet;

import java.util.Arrays;

/** A growable int array. Hot loops write to its backing array directly. */
final class IntList {
    private int[] array = new int[0];
    private int size;

    /** The backing array, which is valid until the list next grows. */
    int[] array() {
        return array;
    }

    int size() {
        return size;
    }

    /** Appends that many ints of undefined content, and returns their offset. */
    int extend(int count) {
        int start = size;
        size += count;
        if (size > array.length) {
            array = Arrays.copyOf(array, Math.max(size + size / 8, 2 * start));
        }
        return start;
    }

    void add(int value) {
        int at = extend(1);
        array[at] = value;
    }

    void addAll(IntList other) {
        int at = extend(other.size);
        System.arraycopy(other.array, 0, array, at, other.size);
    }

    void truncate(int newSize) {
        size = newSize;
    }

    /** Discards the content, and returns the backing array with room for that many ints. */
    int[] scratch(int count) {
        size = 0;
        extend(count);
        return array;
    }
}
