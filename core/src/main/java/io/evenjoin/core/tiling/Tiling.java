package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.task.Task;
import java.math.BigInteger;
import java.util.List;

/** What a round does with a hot key that has rows on both sides. */
public sealed interface Tiling {
    /**
     * The key is joined now, in these tasks.
     *
     * @param shared whether a side's padding must wait for the matches of all the tiles
     * @param prunedPairs the part of the key's product that is in no tile, because a band rules it out
     */
    record Tiles(HotKey key, Both<Boolean> shared, List<Task> tasks, BigInteger prunedPairs) implements Tiling {}

    /** The key's chunks are stored, and never paired. */
    record Packed(HotKey key, List<Task> tasks) implements Tiling {}

    /** The key's shuffle blocks are too large: the next round divides them into more sub-partitions, by position. */
    record RepartitionByPosition() implements Tiling {}

    /** The key's shuffle blocks overlap along the band: the next round range-partitions them at these values. */
    record RepartitionByRange(Both<long[]> boundaries) implements Tiling {}

    /**
     * Some tiles of an as-of join need too many right rows: the next round's mappers reduce each tile's, part by part.
     */
    record Reduce(List<TileParts> tiles) implements Tiling {}

    /** A left chunk, and the right rows that it needs in parts of a task's size. */
    record TileParts(List<ShuffleBlock> left, Chunking right) {}
}
