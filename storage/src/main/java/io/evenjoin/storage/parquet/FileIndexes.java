package io.evenjoin.storage.parquet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.Util;

/**
 * Collects the page indexes of one file, which lie between its last row group and its footer. Some readers refuse a file in
 * which only some chunks say where their pages are, so such a file gets no index.
 */
final class FileIndexes {
    private final ByteList bounds = new ByteList();
    private final ByteList offsets = new ByteList();

    /** Until {@link #finish}, the chunk has the places that its indexes have here. */
    void add(ColumnChunk chunk, OffsetIndex ofOffsets, Optional<ColumnIndex> ofBounds) {
        try {
            int start = offsets.size();
            Util.writeOffsetIndex(ofOffsets, offsets);
            chunk.setOffset_index_offset(start).setOffset_index_length(offsets.size() - start);
            if (ofBounds.isPresent()) {
                start = bounds.size();
                Util.writeColumnIndex(ofBounds.get(), bounds);
                chunk.setColumn_index_offset(start).setColumn_index_length(bounds.size() - start);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    long heldBytes() {
        return (long) bounds.size() + offsets.size();
    }

    /** Returns the bytes that belong at this position of the file, and makes the footer point to them. */
    byte[] finish(FileMetaData footer, long position) {
        List<ColumnChunk> chunks = footer.getRow_groups().stream()
                .flatMap(group -> group.getColumns().stream())
                .toList();
        if (!chunks.stream().allMatch(ColumnChunk::isSetOffset_index_offset)) {
            for (ColumnChunk chunk : chunks) {
                chunk.unsetOffset_index_offset();
                chunk.unsetOffset_index_length();
                chunk.unsetColumn_index_offset();
                chunk.unsetColumn_index_length();
            }
            return new byte[0];
        }
        for (ColumnChunk chunk : chunks) {
            chunk.setOffset_index_offset(position + bounds.size() + chunk.getOffset_index_offset());
            if (chunk.isSetColumn_index_offset()) {
                chunk.setColumn_index_offset(position + chunk.getColumn_index_offset());
            }
        }
        bounds.write(offsets.array(), 0, offsets.size());
        return bounds.toArray();
    }
}
