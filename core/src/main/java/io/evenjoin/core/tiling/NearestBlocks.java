package io.evenjoin.core.tiling;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.shuffle.ShuffleBlock;
import io.evenjoin.core.spec.Band;
import io.evenjoin.core.task.WorkUnit.Horizon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The blocks of an as-of join's tile, which may lack the right ones that are far from all its left rows.
 *
 * @param beyond stand for all that it lacks: the nearest, and the one that reaches furthest in a second bound. Every tile
 *     lacks a key's whole past, which would take quadratic time to list.
 */
record NearestBlocks(Band band, Both<List<ShuffleBlock>> blocks, List<ShuffleBlock> beyond) {
    List<ShuffleBlock> left() {
        return blocks.left();
    }

    List<ShuffleBlock> right() {
        return blocks.right();
    }

    /** Leaves out the right blocks that are further than this many rows from every left row. */
    NearestBlocks within(long marginRows) {
        long start = left().stream().mapToLong(this::farEnd).max().orElseThrow();
        long missing = marginRows;
        for (ShuffleBlock block : right().stream()
                .filter(each -> nearEnd(each) > start)
                .sorted(Comparator.comparingLong(this::farEnd))
                .toList()) {
            missing -= block.rows();
            if (missing <= 0) {
                return upTo(farEnd(block));
            }
        }
        return this;
    }

    /** Null if no block that it lacks can hold a partner. */
    Horizon horizon(long key) {
        if (BandTiler.canMatch(band, Side.RIGHT, new Both<>(left(), beyond)).isEmpty()) {
            return null;
        }
        long nearest = nearEnd(beyond.get(0));
        return new Horizon(key, isBackward() ? ~nearest : nearest, reach(beyond.get(1)));
    }

    private NearestBlocks upTo(long end) {
        List<ShuffleBlock> kept = new ArrayList<>();
        List<ShuffleBlock> lacking = new ArrayList<>(beyond);
        right().forEach(block -> (nearEnd(block) <= end ? kept : lacking).add(block));
        if (lacking.isEmpty()) {
            return this;
        }
        Comparator<ShuffleBlock> ascending = Comparator.comparingLong(this::reach);
        return new NearestBlocks(
                band,
                new Both<>(left(), kept),
                List.of(
                        Collections.min(lacking, Comparator.comparingLong(this::nearEnd)),
                        Collections.min(lacking, isLesserInLastBound() ? ascending : ascending.reversed())));
    }

    private long reach(ShuffleBlock block) {
        return BandTiler.best(block, band.bounds().size() - 1, isLesserInLastBound());
    }

    private boolean isLesserInLastBound() {
        return band.bounds().get(band.bounds().size() - 1).lesser() == Side.RIGHT;
    }

    /** A block's two ends in the first bound. They are inverted in a backward join, so that they rise with the distance. */
    private long nearEnd(ShuffleBlock block) {
        return isBackward()
                ? ~block.bandStats().greatest()[0]
                : block.bandStats().least()[0];
    }

    private long farEnd(ShuffleBlock block) {
        return isBackward() ? ~block.bandStats().least()[0] : block.bandStats().greatest()[0];
    }

    private boolean isBackward() {
        return band.bounds().get(0).lesser() == Side.RIGHT;
    }
}
