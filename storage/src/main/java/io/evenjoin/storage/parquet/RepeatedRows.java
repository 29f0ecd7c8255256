package io.evenjoin.storage.parquet;

/**
 * The next {@code rows} staged rows of a side, which stand so many times in a row in the result. Spans are what keeps a
 * product unexpanded. The tile of {@code a b} and {@code x y z} is, on the side that is called outer and on the inner:
 *
 * <pre>
 *   result    a a a b b b        spans    (1 row, 3 times) (1 row, 3 times)
 *             x y z x y z                 (3 rows, 2 times)
 * </pre>
 */
record RepeatedRows(int rows, int repeats) {}
