package io.evenjoin.storage.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenjoin.storage.parquet.EncodedRowGroup.Chunk;
import io.evenjoin.storage.parquet.EncodedRowGroup.Page;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Writes encoded row groups to Parquet files, and starts a new file when one reaches its limit of rows, bytes or footer
 * size. An I/O failure is thrown as an {@link UncheckedIOException}.
 */
final class FileWriter implements AutoCloseable {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final int BUFFER_BYTES = 1 << 17;

    /** Bounds the footer, which takes about 500 bytes of memory for each column chunk, here and in every reader. */
    private static final int MAX_FILE_CHUNKS = 20_000;

    private final ResultLayout layout;
    private final FileSource source;
    private final WriterLimits limits;
    private final List<List<String>> columnPaths;
    private final List<DataFile> finished = new ArrayList<>();

    /** Null between files. */
    private OpenFile open;

    FileWriter(ResultLayout layout, FileSource source, WriterLimits limits) {
        this.layout = layout;
        this.source = source;
        this.limits = limits;
        this.columnPaths = layout.schema().getPaths().stream().map(List::of).toList();
    }

    /** Writes one file with the schema and no rows. */
    DataFile writeEmpty() {
        try {
            open = new OpenFile();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return finish().get(0);
    }

    void append(EncodedRowGroup group) {
        try {
            if (open != null && !open.hasRoomFor(group)) {
                finishFile();
            }
            if (open == null) {
                open = new OpenFile();
            }
            open.append(group);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<DataFile> finish() {
        try {
            if (open != null) {
                finishFile();
            }
            return finished;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Closes an unfinished file without a footer, so that no reader takes it for Parquet. */
    @Override
    public void close() {
        try {
            if (open != null) {
                open.file.stream().close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            open = null;
        }
    }

    private void finishFile() throws IOException {
        finished.add(open.finish());
        open = null;
    }

    private final class OpenFile {
        private final NewFile file;
        private final OutputStream out;
        private final FileMetaData footer = layout.newFooter();
        private long bytes;
        private long reportedBytes;

        OpenFile() throws IOException {
            file = source.create();
            out = new BufferedOutputStream(file.stream(), BUFFER_BYTES);
            write(MAGIC);
        }

        boolean hasRoomFor(EncodedRowGroup group) {
            return footer.getNum_rows() + group.rows() <= limits.fileRows()
                    && bytes < limits.fileBytes()
                    && (long) footer.getRow_groupsSize() * columnPaths.size() < MAX_FILE_CHUNKS;
        }

        void append(EncodedRowGroup encoded) throws IOException {
            RowGroup group = new RowGroup(new ArrayList<>(), 0, encoded.rows()).setFile_offset(bytes);
            for (int column = 0; column < columnPaths.size(); column++) {
                ColumnMetaData metadata = write(encoded.columns().get(column));
                group.addToColumns(
                        new ColumnChunk(0).setMeta_data(metadata.setPath_in_schema(columnPaths.get(column))));
                group.setTotal_byte_size(group.getTotal_byte_size() + metadata.getTotal_uncompressed_size());
            }
            footer.addToRow_groups(group.setTotal_compressed_size(bytes - group.getFile_offset()));
            footer.setNum_rows(footer.getNum_rows() + encoded.rows());
            report(encoded.rows());
        }

        DataFile finish() throws IOException {
            ByteList tail = new ByteList();
            Util.writeFileMetaData(footer, tail);
            tail.writeNumber(tail.size(), Integer.BYTES);
            write(tail.toArray());
            write(MAGIC);
            out.flush();
            file.stream().close();
            report(0);
            return new DataFile(file.name(), footer.getNum_rows(), bytes, List.of(), layout.statisticsOf(footer));
        }

        private ColumnMetaData write(Chunk chunk) throws IOException {
            ColumnMetaData metadata = chunk.metadata().deepCopy().setData_page_offset(bytes);
            if (chunk.hasDictionary()) {
                metadata.setDictionary_page_offset(bytes)
                        .setData_page_offset(bytes + chunk.pages().get(0).bytes().length);
            }
            for (Page page : chunk.pages()) {
                write(page.bytes());
            }
            return metadata;
        }

        private void write(byte[] content) throws IOException {
            out.write(content);
            bytes += content.length;
        }

        private void report(long rows) {
            source.written(rows, bytes - reportedBytes);
            reportedBytes = bytes;
        }
    }
}
