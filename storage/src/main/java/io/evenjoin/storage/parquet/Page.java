package io.evenjoin.storage.parquet;

import java.util.List;

/** An encoded page: its header and its compressed body. {@code rawBytes} is its uncompressed size. */
record Page(byte[] bytes, int rawBytes) {
    static long bytesOf(List<Page> pages) {
        long bytes = 0;
        for (Page page : pages) {
            bytes += page.bytes().length;
        }
        return bytes;
    }

    static long rawBytesOf(List<Page> pages) {
        return pages.stream().mapToLong(Page::rawBytes).sum();
    }
}
