package io.evenjoin.storage.scan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/**
 * The column chunks of some row groups, which a {@link ChunkPrefetcher} holds at the same time.
 *
 * <p>Each set of columns is a {@link ChunkBundle} of its own, so that late columns cost nothing where no row is kept. But
 * the sets alternate in the file, so that takes two requests or more for each row group. If the scan's previous window
 * needed all its sets, they are therefore one bundle.
 */
final class ChunkWindow {
    private final FileBytes file;
    private final List<List<ByteSpan>> sets;
    private final long bytes;
    private final long budgetBytes;
    private final long gapBytes;
    private final AtomicBoolean expectsAllSets;
    private final BitSet setsRead = new BitSet();

    /** None until a set is fetched, and then one for each set or one for all. */
    private final List<ChunkBundle> bundles = new ArrayList<>();

    /**
     * @param groups the spans of each set of columns, for each row group
     * @param gapBytes how much may be fetched besides the budget, between the spans
     * @param expectsAllSets is shared by the scan's readers in this JVM, since a task may have a single window
     */
    ChunkWindow(
            FileBytes file,
            List<List<List<ByteSpan>>> groups,
            long budgetBytes,
            long gapBytes,
            AtomicBoolean expectsAllSets) {
        this.file = file;
        this.budgetBytes = budgetBytes;
        this.gapBytes = gapBytes;
        this.expectsAllSets = expectsAllSets;
        bytes = bytesOf(groups);
        sets = IntStream.range(0, groups.get(0).size())
                .mapToObj(set -> groups.stream()
                        .flatMap(group -> group.get(set).stream())
                        .toList())
                .toList();
    }

    static long bytesOf(List<List<List<ByteSpan>>> groups) {
        return groups.stream()
                .flatMap(List::stream)
                .flatMap(List::stream)
                .mapToLong(ByteSpan::length)
                .sum();
    }

    long bytes() {
        return bytes;
    }

    /** Starts the requests for a set of columns, unless it has done so. */
    void fetch(int set) throws IOException {
        if (bundles.isEmpty()) {
            List<List<ByteSpan>> parts = expectsAllSets.get()
                    ? List.of(sets.stream().flatMap(List::stream).toList())
                    : sets;
            long sharers = countFilled(parts);
            parts.forEach(part -> bundles.add(new ChunkBundle(file, part, this::stepBytes, gapBytes / sharers)));
        }
        bundleOf(set).fetch();
    }

    /** Reads bytes that lie within a chunk of a set that it has fetched. */
    void read(int set, ByteSpan chunk, long position, byte[] target, int offset, int length) throws IOException {
        if (!setsRead.get(set)) {
            setsRead.set(set);
            if (setsRead.cardinality() > 1) {
                expectsAllSets.set(true);
            }
        }
        bundleOf(set).read(chunk, position, target, offset, length);
    }

    /** See {@link ChunkBundle#readIfHeld}. */
    boolean readIfHeld(long position, byte[] target, int offset, int length) throws IOException {
        for (ChunkBundle bundle : bundles) {
            if (bundle.readIfHeld(position, target, offset, length)) {
                return true;
            }
        }
        return false;
    }

    long heldBytes() {
        long held = 0;
        for (ChunkBundle bundle : bundles) {
            held += bundle.heldBytes();
        }
        return held;
    }

    void release() {
        if (!setsRead.isEmpty() && setsRead.cardinality() < countFilled(sets)) {
            expectsAllSets.set(false);
        }
        setsRead.clear();
        bundles.forEach(ChunkBundle::release);
        bundles.clear();
    }

    private static long countFilled(List<List<ByteSpan>> sets) {
        return sets.stream().filter(set -> !set.isEmpty()).count();
    }

    private ChunkBundle bundleOf(int set) {
        return bundles.get(bundles.size() == 1 ? 0 : set);
    }

    /** Half of the budget goes by size, and half in equal shares, so that a small chunk still takes one request. */
    private long stepBytes(ByteSpan chunk) {
        if (bytes <= budgetBytes) {
            return chunk.length();
        }
        double chunks = sets.stream().mapToInt(List::size).sum();
        return 1 + (long) (budgetBytes / 2.0 * ((double) chunk.length() / (double) bytes + 1.0 / chunks));
    }
}
