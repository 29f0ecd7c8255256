package io.evenjoin.storage.parquet;

/** A {@link RepeatedRows} in one {@link LeafBuffer}: a range of its entries, the values among them, and how often they stand. */
record RepeatedEntries(int firstEntry, int entries, int firstValue, int values, int repeats) {
    RepeatedEntries repeated(int times) {
        return new RepeatedEntries(firstEntry, entries, firstValue, values, times);
    }
}
