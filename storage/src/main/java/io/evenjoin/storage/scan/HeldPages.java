package io.evenjoin.storage.scan;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.apache.parquet.format.PageHeader;

/**
 * The decompressed pages of one slice of a file, which one task's readers hand on to each other. A page that finds no
 * room is fetched and decompressed again. What is held changes no reader's batches, so a rerun gets the same ones.
 */
public final class HeldPages {
    public static final HeldPages NONE = new HeldPages(false, bytes -> false);

    /** A larger page is decompressed in pieces if it can be, though that must then be done in each pass. */
    private static final int MAX_WHOLE_PAGE_BYTES = 32 << 20;

    private final Map<Long, Page> byPosition = new HashMap<>();
    private final boolean sliceFits;
    private final LongPredicate mayHold;
    private boolean takesMore = true;
    private long heldBytes;

    /** Nobody may change its header or its content. */
    record Page(PageHeader header, int headerBytes, PageBuffer memory) {
        ByteCursor content() {
            return new ByteCursor(memory.bytes(), 0, header.getUncompressed_page_size());
        }
    }

    /**
     * @param sliceFits whether the footer says that all the slice's pages are within the budget
     * @param mayHold is given all the bytes that would be held
     */
    HeldPages(boolean sliceFits, LongPredicate mayHold) {
        this.sliceFits = sliceFits;
        this.mayHold = mayHold;
    }

    /** The size above which a page is to be decompressed in pieces. */
    int maxWholePageBytes() {
        return sliceFits ? MAX_WHOLE_PAGE_BYTES : PageReader.OVERSIZED_BYTES;
    }

    void takeMore(boolean takes) {
        takesMore = takes;
    }

    /** Returns the page whose header begins there, or null. */
    Page at(long position) {
        return byPosition.get(position);
    }

    /** Returns a page that the caller must fill at once, or null if there is no room or no need. */
    Page add(long position, PageHeader header, int headerBytes) {
        if (!takesMore || !mayHold.test(heldBytes + header.getUncompressed_page_size())) {
            return null;
        }
        Page page = new Page(header, headerBytes, new PageBuffer());
        page.memory.reserve(header.getUncompressed_page_size());
        heldBytes += page.memory.bytes().length;
        byPosition.put(position, page);
        return page;
    }

    /** Whether it has all the pages of a column chunk. */
    boolean hasAll(ByteSpan chunk) {
        long position = chunk.start();
        for (Page page = at(position); page != null && position < chunk.end(); page = at(position)) {
            position += page.headerBytes + page.header.getCompressed_page_size();
        }
        return position >= chunk.end();
    }

    /** No reader may use a page afterwards. */
    public void release() {
        byPosition.values().forEach(page -> page.memory.release());
        byPosition.clear();
        heldBytes = 0;
    }
}
