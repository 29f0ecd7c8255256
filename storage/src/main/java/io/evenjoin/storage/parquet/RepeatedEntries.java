package io.evenjoin.storage.parquet;

/**
 * What a {@link RepeatedRows} is in one leaf column: a range of entries, the values among them, and their repeat count.
 */
record RepeatedEntries(int firstEntry, int entries, int firstValue, int values, int repeats) {
    RepeatedEntries repeated(int times) {
        return new RepeatedEntries(firstEntry, entries, firstValue, values, times);
    }
}
