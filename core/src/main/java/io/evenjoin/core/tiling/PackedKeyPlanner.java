package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.report.KeyPath;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.task.Task;
import io.evenjoin.core.task.TaskLimits;
import io.evenjoin.core.task.WorkUnit;
import java.util.ArrayList;
import java.util.List;

/**
 * Plans the tasks that store a hot key of a packed result. Every left row pairs with every right row, so no two chunks
 * need to meet, and no tile is made.
 *
 * <pre>
 *   as tiles         R1   R2   R3          packed     worker 1:  L1, R1      Each chunk is stored once, by the
 *              L1  |    |    |    |                   worker 2:  L2, R2      worker that read it, under the number
 *              L2  |    |    |    |                   worker 3:  R3          of its product.
 * </pre>
 */
record PackedKeyPlanner(TaskLimits limits, ShuffleCounts counts) {
    Tiling plan(KeyCount key, KeyPath path, Both<List<ShuffleBlock>> blocks) {
        int round = counts.routes().round();
        // The round and the key's first partition identify the product uniquely.
        long product = (long) round << Integer.SIZE | blocks.left().get(0).id().partition();
        Both<Chunking> chunks = blocks.map(ofSide -> Chunking.inPlace(ofSide, limits.input(limits.taskRows()), counts));
        List<Task> tasks = new ArrayList<>();
        for (Side side : Side.values()) {
            for (List<ShuffleBlock> chunk : chunks.on(side).chunks()) {
                Fetch fetch = counts.fetch(side, chunk);
                tasks.add(Task.of(
                        new WorkUnit.Packed(fetch, product),
                        (double) fetch.rows(),
                        List.of(counts.location(chunk.get(0)))));
            }
        }
        return new Tiling.Packed(
                counts.describe(key, path, /* broadcast= */ false, chunks.map(Chunking::count)), tasks);
    }
}
