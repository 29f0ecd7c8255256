package io.evenjoin.storage.scan;

import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * Asks for a reader's memory before that is allocated: by the footer when a row group is opened, and by its header for an
 * oversized page. So a task that must wait holds little meanwhile. It also decides whether the dictionaries are shared.
 */
final class GroupMemory {
    static final GroupMemory UNCHARGED = new GroupMemory(ScanMemory.UNCHARGED, () -> 0);

    /** Below this, a task's own dictionaries cost less, since it reuses their arrays. */
    private static final long MIN_SHARED_BYTES = 32 << 20;

    /** A larger page may be streamed, and is otherwise announced when it is met. */
    private static final long USUAL_PAGE_BYTES = 1 << 20;

    private final ScanMemory memory;
    private final LongSupplier heldBytes;
    private SharedDictionaries shared;

    GroupMemory(ScanMemory memory, LongSupplier heldBytes) {
        this.memory = memory;
        this.heldBytes = heldBytes;
    }

    /** @param rows how many of the row group's rows are read */
    void enter(Footer footer, RowGroup group, List<ColumnMetaData> chunks, long rows) {
        leave();
        long dictionaryBytes = 0;
        long pageBytes = 0;
        long allBytes = 0;
        for (ColumnMetaData chunk : chunks) {
            long ofDictionary = ColumnChunkSizes.dictionaryBytes(chunk);
            dictionaryBytes += ofDictionary;
            pageBytes += Math.min(USUAL_PAGE_BYTES, ColumnChunkSizes.heldBytes(chunk) - ofDictionary);
            allBytes += chunk.getTotal_uncompressed_size();
        }
        memory.expectRows(allBytes / group.getNum_rows());
        if (areShared(dictionaryBytes, group, rows)) {
            shared = SharedDictionaries.join(footer.index(), Footer.startOf(chunks.get(0)));
            memory.expectShared(shared, dictionaryBytes);
            dictionaryBytes = 0;
        }
        memory.expect(dictionaryBytes + pageBytes);
    }

    /** Whether the readers of so many of a row group's rows share dictionaries of that size. */
    static boolean areShared(long dictionaryBytes, RowGroup group, long rows) {
        return rows < group.getNum_rows() && dictionaryBytes >= MIN_SHARED_BYTES;
    }

    void expectPage(long bytes) {
        if (bytes > PageReader.OVERSIZED_BYTES) {
            memory.expect(heldBytes.getAsLong() + bytes);
        }
    }

    Optional<SharedDictionaries> shared() {
        return Optional.ofNullable(shared);
    }

    void leave() {
        if (shared != null) {
            shared.leave();
            memory.expectShared(shared, 0);
            shared = null;
        }
    }
}
