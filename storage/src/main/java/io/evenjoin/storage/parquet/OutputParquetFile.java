package io.evenjoin.storage.parquet;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/** A Parquet file that is being written: encoded row groups, then the footer. */
final class OutputParquetFile {
    private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);
    private static final int BUFFER_BYTES = 1 << 17;

    private final NewFile file;
    private final OutputStream out;
    private final ResultLayout layout;
    private final FileMetaData footer;
    private long bytes;
    private long chunks;

    OutputParquetFile(NewFile file, ResultLayout layout) throws IOException {
        this.file = file;
        this.out = new BufferedOutputStream(file.stream(), BUFFER_BYTES);
        this.layout = layout;
        this.footer = layout.newFooter();
        write(MAGIC);
    }

    long rows() {
        return footer.getNum_rows();
    }

    long bytes() {
        return bytes;
    }

    long chunks() {
        return chunks;
    }

    void writeRowGroup(List<ColumnChunk> columns, long rows) throws IOException {
        RowGroup group = new RowGroup(new ArrayList<>(), 0, rows).setFile_offset(bytes);
        for (ColumnChunk column : columns) {
            ColumnMetaData metadata = writeChunk(column);
            group.addToColumns(new org.apache.parquet.format.ColumnChunk(0).setMeta_data(metadata));
            group.setTotal_byte_size(group.getTotal_byte_size() + metadata.getTotal_uncompressed_size());
        }
        footer.addToRow_groups(group.setTotal_compressed_size(bytes - group.getFile_offset()));
        footer.setNum_rows(rows() + rows);
        chunks += columns.size();
    }

    private ColumnMetaData writeChunk(ColumnChunk column) throws IOException {
        ColumnMetaData metadata = column.metadata().deepCopy();
        if (column.dictionary().isPresent()) {
            metadata.setDictionary_page_offset(bytes);
            write(column.dictionary().get().bytes());
        }
        metadata.setData_page_offset(bytes);
        for (Page page : column.pages()) {
            write(page.bytes());
        }
        return metadata;
    }

    DataFile finish() throws IOException {
        ByteList tail = new ByteList();
        Util.writeFileMetaData(footer, tail);
        tail.writeNumber(tail.size(), Integer.BYTES);
        write(tail.toArray());
        write(MAGIC);
        out.flush();
        file.stream().close();
        return new DataFile(file.name(), rows(), bytes, List.of(), layout.statisticsOf(footer));
    }

    /** Closes the file without a footer, so that no reader takes it for Parquet. */
    void abandon() throws IOException {
        file.stream().close();
    }

    private void write(byte[] content) throws IOException {
        out.write(content);
        bytes += content.length;
    }
}
