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
            array = Arrays.copyOf(array, Math.max(size + size / 8, start + start / 2));
        }
        return start;
    }

    void add(int value) {
        int at = extend(1);
        array[at] = value;
    }

    void addAll(int[] source, int from, int to) {
        int at = extend(to - from);
        System.arraycopy(source, from, array, at, to - from);
    }

    /** Appends the numbers {@code [from, to)}. */
    void addRange(int from, int to) {
        int shift = extend(to - from) - from;
        for (int value = from; value < to; value++) {
            array[shift + value] = value;
        }
    }

    /** Appends that value until the list has that size. */
    void fillUpTo(int newSize, int value) {
        if (size < newSize) {
            int at = extend(newSize - size);
            Arrays.fill(array, at, newSize, value);
        }
    }

    boolean hasSameContent(IntList other) {
        return Arrays.equals(array, 0, size, other.array, 0, other.size);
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
