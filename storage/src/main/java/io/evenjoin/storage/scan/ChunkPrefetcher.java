package io.evenjoin.storage.scan;

import io.evenjoin.storage.store.ObjectStores;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hadoop.conf.Configuration;

/**
 * Fetches the column chunks that a reader has announced, whole and several at once. A {@link ChunkWindow} has as many
 * row groups as fit in half of the budget, and the next one is fetched while it is read. A larger row group is held alone.
 *
 * <pre>
 *   row groups      [ k  a b c ][ k  a b c ][ k  a b c ][ k  a b c ][ k       a      b      c      ]
 *   windows         [      being read      ][     being fetched    ][   too large: read in steps   ]
 *   early columns     k           k           k           k           k
 *   late columns         a b c       a b c       a b c       a b c            a      b      c
 * </pre>
 *
 * What is announced affects only speed. Any other bytes are read from the file directly, unless they came along.
 */
public final class ChunkPrefetcher {
    /** The Hadoop setting that says for which files this is used: off, auto for those on object stores, or always. */
    public static final String SETTING = "evenjoin.scan.wholeChunks";

    /** The budget of a reader whose memory nobody is charged for. The driver runs 64 of those at once. */
    public static final long SMALL_BUDGET_BYTES =
            (8 << 20) + Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 256);

    private final FileBytes file;
    private final AtomicBoolean expectsAllSets;

    /** By the start of each chunk. */
    private final NavigableMap<Long, Announced> chunks = new TreeMap<>();

    private final List<ChunkWindow> windows = new ArrayList<>();
    private long budgetBytes;

    /** The window that is being read, and perhaps the next. */
    private List<ChunkWindow> held = List.of();

    private record Announced(ByteSpan chunk, int set, int window) {}

    /** @param expectsAllSets see {@link ChunkWindow} */
    ChunkPrefetcher(FileBytes file, AtomicBoolean expectsAllSets) {
        this.file = file;
        this.expectsAllSets = expectsAllSets;
    }

    public static boolean isUsedFor(InputFile file, Configuration hadoop) {
        String setting = hadoop.get(SETTING);
        return "always".equals(setting) || ("auto".equals(setting) && ObjectStores.has(file.path()));
    }

    /**
     * Replaces what was announced before. With the gaps between the spans, it may hold half as much again as the budget.
     *
     * @param groups the spans of one or two sets of columns, for each row group in the order of reading
     */
    void announce(List<List<List<ByteSpan>>> groups, long budgetBytes) {
        announce(groups, budgetBytes, budgetBytes / 2);
    }

    /** The same for spans that are read one after another, in the file's order. This budget includes the gaps. */
    void announceInOrder(List<ByteSpan> spans, long budgetBytes) {
        announce(
                ChunkBundle.joined(spans, budgetBytes).stream()
                        .map(span -> List.of(List.of(span)))
                        .toList(),
                budgetBytes,
                0);
    }

    /** @throws EOFException if the file is too short. An object's connection may just have ended early. */
    void read(long position, byte[] target, int offset, int length) throws IOException {
        try {
            readOrFetch(position, target, offset, length);
        } catch (EOFException ended) {
            throw file.isObject() ? new IOException(ended) : ended;
        }
    }

    private void readOrFetch(long position, byte[] target, int offset, int length) throws IOException {
        Map.Entry<Long, Announced> entry = chunks.floorEntry(position);
        if (entry == null || position + length > entry.getValue().chunk().end()) {
            for (ChunkWindow window : held) {
                if (window.readIfHeld(position, target, offset, length)) {
                    return;
                }
            }
            file.read(position, target, offset, length);
            return;
        }
        Announced found = entry.getValue();
        if (held.isEmpty() || !held.get(0).equals(windows.get(found.window()))) {
            moveTo(found.window());
        }
        for (ChunkWindow window : held) {
            window.fetch(found.set());
        }
        held.get(0).read(found.set(), found.chunk(), position, target, offset, length);
    }

    long heldBytes() {
        long bytes = 0;
        for (ChunkWindow window : held) {
            bytes += window.heldBytes();
        }
        return bytes;
    }

    void release() {
        held.forEach(ChunkWindow::release);
        held = List.of();
    }

    private void announce(List<List<List<ByteSpan>>> groups, long budgetBytes, long gapBytes) {
        release();
        chunks.clear();
        windows.clear();
        this.budgetBytes = budgetBytes;
        long windowBytes = ChunkWindow.bytesOf(groups) <= budgetBytes ? budgetBytes : budgetBytes / 2;
        int first = 0;
        long bytes = 0;
        for (int group = 0; group < groups.size(); group++) {
            long more = ChunkWindow.bytesOf(List.of(groups.get(group)));
            if (group > first && bytes + more > windowBytes) {
                addWindow(groups.subList(first, group), gapBytes);
                first = group;
                bytes = 0;
            }
            bytes += more;
        }
        if (first < groups.size()) {
            addWindow(groups.subList(first, groups.size()), gapBytes);
        }
    }

    private void addWindow(List<List<List<ByteSpan>>> groups, long gapBytes) {
        for (List<List<ByteSpan>> group : groups) {
            for (int set = 0; set < group.size(); set++) {
                for (ByteSpan chunk : group.get(set)) {
                    chunks.putIfAbsent(chunk.start(), new Announced(chunk, set, windows.size()));
                }
            }
        }
        int sharers = ChunkWindow.bytesOf(groups) <= budgetBytes / 2 ? 2 : 1;
        windows.add(new ChunkWindow(file, groups, budgetBytes, gapBytes / sharers, expectsAllSets));
    }

    private void moveTo(int window) {
        List<ChunkWindow> both = windows.subList(window, Math.min(window + 2, windows.size()));
        boolean fit = both.stream().allMatch(each -> each.bytes() <= budgetBytes / 2);
        List<ChunkWindow> next = fit ? List.copyOf(both) : List.of(both.get(0));
        held.stream().filter(old -> !next.contains(old)).forEach(ChunkWindow::release);
        held = next;
    }
}
