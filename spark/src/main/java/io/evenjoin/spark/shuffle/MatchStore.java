package io.evenjoin.spark.shuffle;

import io.evenjoin.core.join.BlockMatches;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.spark.shim.SharedBlocks;
import java.io.Serializable;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.slf4j.LoggerFactory;

/**
 * Keeps the matches of units on their workers' disks. They are found by their checksum, so any attempt's copy will do,
 * and a damaged one counts as lost.
 */
public record MatchStore(SharedBlocks blocks) implements Serializable {
    public static MatchStore of(SparkContext spark) {
        return new MatchStore(SharedBlocks.create(spark));
    }

    /** Returns the outcome to report: with its matches if they have at most so many bytes, and otherwise keeps them. */
    public TileOutcome keepAbove(long maxBytes, TileOutcome outcome) {
        byte[] matches = BlockMatches.serialize(outcome.matched());
        if (outcome.matched().isEmpty() || matches.length <= maxBytes) {
            return outcome;
        }
        long checksum = BlockMatches.checksum(matches);
        blocks.put(checksum, matches);
        return outcome.withKeptMatches(checksum);
    }

    public Optional<byte[]> find(long checksum) {
        try {
            return blocks.get(checksum).filter(matches -> BlockMatches.checksum(matches) == checksum);
        } catch (Exception damage) { // Scala throws checked exceptions without declaring them.
            LoggerFactory.getLogger(MatchStore.class).warn("The matches of a tile cannot be read", damage);
            return Optional.empty();
        }
    }

    /** Runs in the background. */
    public void removeAll(SparkContext spark) {
        blocks.removeAll(spark);
    }
}
