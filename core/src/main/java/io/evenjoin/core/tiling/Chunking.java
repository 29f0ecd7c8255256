package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One side of a hot key, with its shuffle blocks grouped into chunks. No chunk is empty. */
public record Chunking(List<List<ShuffleBlock>> chunks) {
    /** Groups blocks into at most {@code count} chunks, as even in rows and in bytes as the blocks allow. */
    public static Chunking even(List<ShuffleBlock> blocks, long count) {
        Volume total = ShuffleCounts.total(blocks).volume();
        double weight = blocks.stream()
                .mapToDouble(block -> block.stats().volume().over(total))
                .sum();
        Map<Long, List<ShuffleBlock>> chunks = new TreeMap<>();
        double before = 0;
        for (ShuffleBlock block : blocks) {
            double part = block.stats().volume().over(total) / weight;
            chunks.computeIfAbsent((long) ((before + part / 2) * count), any -> new ArrayList<>())
                    .add(block);
            before += part;
        }
        return new Chunking(List.copyOf(chunks.values()));
    }

    /** Groups blocks into chunks of about this size or less, each of which lies on one worker's disk. */
    public static Chunking inPlace(List<ShuffleBlock> blocks, Volume most, ShuffleCounts counts) {
        List<List<ShuffleBlock>> chunks = new ArrayList<>();
        blocks.stream()
                .collect(Collectors.groupingBy(counts::location, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(held -> chunks.addAll(even(held, (long)
                                Math.ceil(ShuffleCounts.total(held).volume().over(most)))
                        .chunks));
        return new Chunking(chunks);
    }

    /**
     * Divides two or more blocks in two, between sub-partitions where it can, because a whole sub-partition is one
     * fetch.
     */
    static List<List<ShuffleBlock>> halves(List<ShuffleBlock> blocks) {
        double total = (double) ShuffleCounts.total(blocks).rows();
        int best = 1;
        double leastCost = Double.MAX_VALUE;
        double before = 0;
        for (int cut = 1; cut < blocks.size(); cut++) {
            before += (double) blocks.get(cut - 1).rows();
            boolean insideSubPartition =
                    blocks.get(cut - 1).id().partition() == blocks.get(cut).id().partition();
            double cost = Math.abs(before / total - 0.5) + (insideSubPartition ? 0.25 : 0);
            if (cost < leastCost) {
                leastCost = cost;
                best = cut;
            }
        }
        return List.of(blocks.subList(0, best), blocks.subList(best, blocks.size()));
    }

    int count() {
        return chunks.size();
    }

    long largestRows() {
        return chunks.stream()
                .mapToLong(chunk -> ShuffleCounts.total(chunk).rows())
                .max()
                .orElse(0);
    }
}
