package io.evenjoin.storage.scan;

import io.evenjoin.storage.store.ObjectStores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.apache.hadoop.conf.Configuration;

/**
 * Fetches the column chunks that a reader has announced, whole and several at once. It holds one <em>window</em> at a
 * time: as many row groups as fit in its budget. Each set of columns in a window is a {@link ChunkBundle}, which is
 * fetched when the first of its bytes is read. So a set that is never read costs nothing.
 *
 * <pre>
 *   row groups      [ k  a b c ][ k  a b c ][ k  a b c ][ k       a      b      c      ]
 *   windows         [                                  ][   too large: read in steps   ]
 *   early columns     k           k           k           k
 *   late columns         a b c       a b c       a b c            a      b      c
 * </pre>
 *
 * What is announced affects only speed. Any other bytes are read from the file directly, unless they came along.
 */
public final class ChunkPrefetcher {
    /** The Hadoop setting that says for which files this is used: off, auto for those on object stores, or always. */
    public static final String SETTING = "evenjoin.scan.wholeChunks";

    /** The budget of a reader whose memory nobody is charged for. */
    static final long SMALL_BUDGET_BYTES = 8 << 20;

    /**
     * What such a reader may fetch between the dictionary pages of a row group, which would otherwise take a request for
     * each column. The driver runs 64 of those readers at once.
     */
    static final long BETWEEN_PAGES_BYTES =
            Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 256);

    private final FileBytes file;

    /** By the start of each of their chunks. */
    private final NavigableMap<Long, Announced> bundles = new TreeMap<>();

    private List<ChunkBundle> held = List.of();

    private record Announced(ByteSpan chunk, ChunkBundle bundle, List<ChunkBundle> window) {}

    ChunkPrefetcher(FileBytes file) {
        this.file = file;
    }

    public static boolean isUsedFor(InputFile file, Configuration hadoop) {
        String setting = hadoop.get(SETTING);
        return "always".equals(setting) || ("auto".equals(setting) && ObjectStores.has(file.path()));
    }

    /**
     * Replaces what was announced before.
     *
     * @param groups the spans of each set of columns, for each row group in the order of reading
     */
    void announce(List<List<List<ByteSpan>>> groups, long budgetBytes) {
        announce(groups, budgetBytes, budgetBytes / 4);
    }

    /** @param gapBytes how much each set of columns may fetch besides, between its spans */
    void announce(List<List<List<ByteSpan>>> groups, long budgetBytes, long gapBytes) {
        release();
        bundles.clear();
        int first = 0;
        long bytes = 0;
        for (int group = 0; group < groups.size(); group++) {
            long more = bytesOf(groups.get(group));
            if (group > first && bytes + more > budgetBytes) {
                addWindow(groups.subList(first, group), bytes, budgetBytes, gapBytes);
                first = group;
                bytes = 0;
            }
            bytes += more;
        }
        if (first < groups.size()) {
            addWindow(groups.subList(first, groups.size()), bytes, budgetBytes, gapBytes);
        }
    }

    void read(long position, byte[] target, int offset, int length) throws IOException {
        Map.Entry<Long, Announced> entry = bundles.floorEntry(position);
        if (entry == null || position + length > entry.getValue().chunk().end()) {
            for (ChunkBundle bundle : held) {
                if (bundle.readIfHeld(position, target, offset, length)) {
                    return;
                }
            }
            file.read(position, target, offset, length);
            return;
        }
        Announced found = entry.getValue();
        if (!held.equals(found.window())) {
            release();
            held = found.window();
        }
        found.bundle().read(found.chunk(), position, target, offset, length);
    }

    long heldBytes() {
        long bytes = 0;
        for (ChunkBundle bundle : held) {
            bytes += bundle.heldBytes();
        }
        return bytes;
    }

    void release() {
        held.forEach(ChunkBundle::release);
        held = List.of();
    }

    private void addWindow(List<List<List<ByteSpan>>> groups, long bytes, long budgetBytes, long gapBytes) {
        int sets = groups.get(0).size();
        long chunks = groups.get(0).stream().mapToLong(List::size).sum();
        // Half of the budget goes by size, and half in equal shares, so that a small chunk still takes one request.
        ToLongFunction<ByteSpan> stepBytes = chunk -> bytes <= budgetBytes
                ? chunk.length()
                : 1 + (long) (budgetBytes / 2.0 * ((double) chunk.length() / (double) bytes + 1.0 / (double) chunks));
        List<ChunkBundle> window = new ArrayList<>();
        for (int set = 0; set < sets; set++) {
            List<ByteSpan> spans = new ArrayList<>();
            for (List<List<ByteSpan>> group : groups) {
                spans.addAll(group.get(set));
            }
            ChunkBundle bundle = new ChunkBundle(file, spans, stepBytes, gapBytes);
            window.add(bundle);
            bundle.chunks().forEach(chunk -> bundles.put(chunk.start(), new Announced(chunk, bundle, window)));
        }
    }

    private static long bytesOf(List<List<ByteSpan>> group) {
        return group.stream().flatMap(List::stream).mapToLong(ByteSpan::length).sum();
    }
}
