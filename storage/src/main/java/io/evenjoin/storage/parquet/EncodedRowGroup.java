package io.evenjoin.storage.parquet;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;

/**
 * A row group that is ready to be written. It has no column names and no file offsets, and never changes. So it can go
 * to several files, one of its chunks can serve several columns or row groups, and one page can occur many times.
 *
 * @param columns one for each leaf column, in the schema's order
 */
record EncodedRowGroup(long rows, List<ColumnChunk> columns) {
    /**
     * A column chunk.
     *
     * @param pages beginning with the dictionary page, if there is one
     */
    record ColumnChunk(ColumnMetaData metadata, boolean hasDictionary, List<Page> pages, PageIndex index) {}

    /** A page's header and compressed body. {@code rawBytes} is their size without compression. */
    record Page(PageMemory memory, long offset, int bytes, int rawBytes) {
        void writeTo(OutputStream out) throws IOException {
            memory.writeTo(out, offset, bytes);
        }

        static long bytesOf(List<Page> pages) {
            long bytes = 0;
            for (Page page : pages) {
                bytes += page.bytes();
            }
            return bytes;
        }

        static long rawBytesOf(List<Page> pages) {
            long bytes = 0;
            for (Page page : pages) {
                bytes += page.rawBytes();
            }
            return bytes;
        }
    }
}
