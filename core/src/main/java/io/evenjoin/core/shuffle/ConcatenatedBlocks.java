package io.evenjoin.core.shuffle;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** A view of several lists of blocks, one after another. Unlike a copy, it holds no object for each block. */
final class ConcatenatedBlocks extends AbstractList<ShuffleBlock> implements RandomAccess {
    private final List<List<ShuffleBlock>> parts;
    private final int[] starts;

    ConcatenatedBlocks(List<List<ShuffleBlock>> lists) {
        parts = lists.stream().filter(part -> !part.isEmpty()).toList();
        starts = new int[parts.size() + 1];
        for (int part = 0; part < parts.size(); part++) {
            starts[part + 1] = starts[part] + parts.get(part).size();
        }
    }

    @Override
    public ShuffleBlock get(int index) {
        int found = Arrays.binarySearch(starts, Objects.checkIndex(index, size()));
        int part = found >= 0 ? found : -found - 2;
        return parts.get(part).get(index - starts[part]);
    }

    @Override
    public int size() {
        return starts[parts.size()];
    }
}
