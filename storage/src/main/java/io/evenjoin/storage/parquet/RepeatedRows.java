package io.evenjoin.storage.parquet;

/**
 * A range of a side's buffered rows, which occurs {@code repeats} times in succession in the result. These ranges let
 * the writer keep a product unexpanded. For the tile of the outer rows {@code a b} and the inner rows {@code x y z}:
 *
 * <pre>
 *   result    a a a b b b        ranges   (1 row, 3 times) (1 row, 3 times)
 *             x y z x y z                 (3 rows, 2 times)
 * </pre>
 */
record RepeatedRows(int rows, int repeats) {}
