package io.evenjoin.storage.parquet;

import java.util.Arrays;

/** A growing array of ints that hot loops write to directly. */
final class IntList {
    private int[] array = new int[0];
    private int size;

    /** Valid until the sink next grows. */
    int[] array() {
        return array;
    }

    int size() {
        return size;
    }

    /** Grows by so many ints, of any content, and returns where they start. */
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

    /** Returns the array, with room for so many ints in place of what it held. */
    int[] scratch(int count) {
        size = 0;
        extend(count);
        return array;
    }
}
