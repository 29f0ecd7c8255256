package io.evenjoin.storage.parquet;

/** A {@link Span} in one {@link Leaf}: a range of its entries, the values among them, and how often they stand. */
record Stretch(int firstEntry, int entries, int firstValue, int values, int repeats) {
    Stretch repeated(int times) {
        return new Stretch(firstEntry, entries, firstValue, values, times);
    }
}
