package io.evenjoin.core.plan;

import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.shuffle.ShuffleCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** One side of a key, with its parcels grouped into chunks. No chunk is empty. */
public record Chunking(List<List<ShuffleBlock>> chunks) {
    /** At most {@code count} chunks, as even in rows and in bytes as the parcels allow. */
    public static Chunking even(List<ShuffleBlock> parcels, long count) {
        Volume total = ShuffleCounts.total(parcels).volume();
        double weight = parcels.stream()
                .mapToDouble(parcel -> parcel.tally().volume().over(total))
                .sum();
        Map<Long, List<ShuffleBlock>> chunks = new TreeMap<>();
        double before = 0;
        for (ShuffleBlock parcel : parcels) {
            double part = parcel.tally().volume().over(total) / weight;
            chunks.computeIfAbsent((long) ((before + part / 2) * count), any -> new ArrayList<>())
                    .add(parcel);
            before += part;
        }
        return new Chunking(List.copyOf(chunks.values()));
    }

    /** Chunks of about this size or less, each of them on one worker's disk. */
    public static Chunking inPlace(List<ShuffleBlock> parcels, Volume most, ShuffleCounts counts) {
        List<List<ShuffleBlock>> chunks = new ArrayList<>();
        parcels.stream()
                .collect(Collectors.groupingBy(counts::holder, TreeMap::new, Collectors.toList()))
                .values()
                .forEach(held -> chunks.addAll(even(held, (long)
                                Math.ceil(ShuffleCounts.total(held).volume().over(most)))
                        .chunks));
        return new Chunking(chunks);
    }

    /** Two parts of two or more parcels. It cuts between lanes where it can, since a whole lane is one fetch. */
    static List<List<ShuffleBlock>> halves(List<ShuffleBlock> parcels) {
        double total = (double) ShuffleCounts.total(parcels).rows();
        int best = 1;
        double leastCost = Double.MAX_VALUE;
        double before = 0;
        for (int cut = 1; cut < parcels.size(); cut++) {
            before += (double) parcels.get(cut - 1).rows();
            boolean insideLane =
                    parcels.get(cut - 1).id().slot() == parcels.get(cut).id().slot();
            double cost = Math.abs(before / total - 0.5) + (insideLane ? 0.25 : 0);
            if (cost < leastCost) {
                leastCost = cost;
                best = cut;
            }
        }
        return List.of(parcels.subList(0, best), parcels.subList(best, parcels.size()));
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
