package io.evenjoin.storage.scan;

import org.apache.parquet.format.ColumnMetaData;

/** The bytes {@code [start, end)} of a file. */
record ByteSpan(long start, long end) {
    /** What {@link ColumnChunkInput} may read beyond a dictionary page. */
    private static final int AFTER_DICTIONARY_BYTES = 16 << 10;

    static ByteSpan of(ColumnMetaData chunk) {
        long start = Footer.startOf(chunk);
        return new ByteSpan(start, start + chunk.getTotal_compressed_size());
    }

    /** The beginning of a column chunk, with its dictionary page if the footer says where that ends. */
    static ByteSpan ofDictionary(ColumnMetaData chunk) {
        ByteSpan whole = of(chunk);
        return whole.first(chunk.getData_page_offset() - whole.start + AFTER_DICTIONARY_BYTES);
    }

    long length() {
        return end - start;
    }

    boolean contains(long position) {
        return start <= position && position < end;
    }

    ByteSpan first(long maxBytes) {
        return new ByteSpan(start, start + Math.min(length(), maxBytes));
    }
}
