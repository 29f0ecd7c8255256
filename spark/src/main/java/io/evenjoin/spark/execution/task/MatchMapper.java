package io.evenjoin.spark.execution.task;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.join.BlockMatches;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputBatches;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.core.round.Stages.KeptMatches;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.shuffle.Messages;
import io.evenjoin.spark.stage.MappedRdd;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.TaskContext;
import org.roaringbitmap.RoaringBitmap;

/**
 * The map task of a {@code MatchShuffle}. It writes one frame for each unit that pads some of a tile's rows.
 *
 * @param sinks take the output of a tile that runs again, and are never finished. Those of a shared join must be real,
 *     because they find the matches of the narrower joins.
 */
public record MatchMapper(TaskWork work, SinkFactory<?> sinks) implements MappedRdd.Body<KeptMatches, Frame> {
    @Override
    public Iterator<Frame> run(Iterator<KeptMatches> input, TaskContext context) {
        KeptMatches tile = input.next();
        Map<ShuffleBlock.Id, RoaringBitmap> matches = work.matchStore()
                .find(tile.checksum())
                .map(BlockMatches::deserialize)
                .orElseGet(() -> joinAgain(tile, context));
        Map<Integer, Map<ShuffleBlock.Id, RoaringBitmap>> byPadding = new TreeMap<>();
        tile.paddingByBlock().forEach((block, padding) -> {
            Map<ShuffleBlock.Id, RoaringBitmap> part = byPadding.computeIfAbsent(padding, any -> new HashMap<>());
            if (matches.containsKey(block)) {
                part.put(block, matches.get(block));
            }
        });
        return Iterators.map(
                byPadding.entrySet().iterator(),
                part -> Messages.of(part.getKey(), BlockMatches.serialize(part.getValue()), context));
    }

    private Map<ShuffleBlock.Id, RoaringBitmap> joinAgain(KeptMatches tile, TaskContext context) {
        List<TileOutcome> outcomes = new ArrayList<>();
        OutputBatches outputs = work.join(List.of(tile.unit()).iterator(), outcomes::add, context);
        try (OutputSink<?> sink = sinks.open(SinkOutput.attemptName(context), work.sinkMemoryBytes())) {
            for (OutputBatch output = outputs.next(); output != null; output = outputs.next()) {
                TaskKill.throwIfKilled(context);
                sink.accept(output);
            }
        }
        Map<ShuffleBlock.Id, RoaringBitmap> matches = outcomes.get(0).matched();
        if (BlockMatches.checksum(BlockMatches.serialize(matches)) != tile.checksum()) {
            throw new EvenJoinException(
                    ErrorCode.NOT_REPEATABLE,
                    "A tile that ran again matched other rows than before.",
                    "Run the query again. To rule this out, make the join's condition give the same answer each time.");
        }
        return matches;
    }
}
