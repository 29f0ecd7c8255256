package io.evenjoin.storage.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.apache.parquet.hadoop.ParquetFileWriter.MAGIC;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Makes one Parquet file of several that a {@link ResultWriter} has written with one layout. It decodes no page.
 *
 * <pre>
 *   PAR1 [row groups a] footer a  +  PAR1 [row groups b] footer b  =  PAR1 [row groups a] [row groups b] footer
 * </pre>
 */
public final class FileConcatenation {
    private static final int TAIL_BYTES = Integer.BYTES + MAGIC.length;
    private static final int COPY_BYTES = 4 << 20;

    private final OutputStream out;
    private final Ranges ranges;
    private long bytes;

    /** Null until the first part has been copied. */
    private FileMetaData footer;

    @FunctionalInterface
    public interface Ranges {
        byte[] read(DataFile file, long offset, int length) throws IOException;
    }

    private FileConcatenation(OutputStream out, Ranges ranges) {
        this.out = out;
        this.ranges = ranges;
    }

    /** @param parts at least one, all of one partition */
    public static DataFile write(List<DataFile> parts, Ranges ranges, FileSource target) throws IOException {
        NewFile file = target.create();
        FileConcatenation whole = new FileConcatenation(file.stream(), ranges);
        try (OutputStream unused = file.stream()) {
            whole.write(MAGIC);
            for (DataFile part : parts) {
                whole.append(part);
            }
            whole.writeFooter();
        }
        DataFile first = parts.get(0);
        DataFile written = new DataFile(file.name(), whole.footer.getNum_rows(), whole.bytes);
        return (first.isInFolder() ? written.in(first.folder()) : written).withPartition(first.partition());
    }

    private void append(DataFile part) throws IOException {
        long shift = bytes - MAGIC.length;
        byte[] tail = ranges.read(part, part.bytes() - TAIL_BYTES, TAIL_BYTES);
        int footerBytes = ByteBuffer.wrap(tail).order(LITTLE_ENDIAN).getInt();
        long footerStart = part.bytes() - TAIL_BYTES - footerBytes;
        for (long from = MAGIC.length; from < footerStart; from += COPY_BYTES) {
            write(ranges.read(part, from, (int) Math.min(footerStart - from, COPY_BYTES)));
        }
        FileMetaData own = Util.readFileMetaData(new ByteArrayInputStream(ranges.read(part, footerStart, footerBytes)));
        if (own.getNum_rows() != part.rows()) {
            throw new IOException(part.name() + " has " + own.getNum_rows() + " rows, and not " + part.rows());
        }
        own.getRow_groups().forEach(group -> move(group, shift));
        if (footer == null) {
            footer = own;
        } else {
            own.getRow_groups().forEach(footer::addToRow_groups);
            footer.setNum_rows(footer.getNum_rows() + own.getNum_rows());
        }
    }

    private static void move(RowGroup group, long shift) {
        group.setFile_offset(group.getFile_offset() + shift);
        for (org.apache.parquet.format.ColumnChunk chunk : group.getColumns()) {
            ColumnMetaData column = chunk.getMeta_data();
            if (chunk.isSetOffset_index_offset() || column.isSetBloom_filter_offset()) {
                throw new IllegalStateException("A column with a page index or a Bloom filter cannot be moved");
            }
            column.setData_page_offset(column.getData_page_offset() + shift);
            if (column.isSetDictionary_page_offset()) {
                column.setDictionary_page_offset(column.getDictionary_page_offset() + shift);
            }
        }
    }

    private void writeFooter() throws IOException {
        ByteArrayOutputStream tail = new ByteArrayOutputStream();
        Util.writeFileMetaData(footer, tail);
        tail.write(ByteBuffer.allocate(TAIL_BYTES)
                .order(LITTLE_ENDIAN)
                .putInt(tail.size())
                .put(MAGIC)
                .array());
        write(tail.toByteArray());
    }

    private void write(byte[] content) throws IOException {
        out.write(content);
        bytes += content.length;
    }
}
