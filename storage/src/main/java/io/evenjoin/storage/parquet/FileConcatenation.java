package io.evenjoin.storage.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.apache.parquet.hadoop.ParquetFileWriter.MAGIC;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.OffsetIndex;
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
    private final FileIndexes indexes = new FileIndexes();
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

        FileMetaData own = Util.readFileMetaData(new ByteArrayInputStream(ranges.read(part, footerStart, footerBytes)));
        if (own.getNum_rows() != part.rows()) {
            throw new IOException(part.name() + " has " + own.getNum_rows() + " rows, and not " + part.rows());
        }
        long end = MAGIC.length
                + own.getRow_groups().stream()
                        .mapToLong(RowGroup::getTotal_compressed_size)
                        .sum();
        for (long from = MAGIC.length; from < end; from += COPY_BYTES) {
            write(ranges.read(part, from, (int) Math.min(end - from, COPY_BYTES)));
        }
        byte[] ownIndexes =
                end == footerStart ? new byte[0] : ranges.read(part, end, Math.toIntExact(footerStart - end));
        for (RowGroup group : own.getRow_groups()) {
            move(group, shift, offset -> new ByteArrayInputStream(ownIndexes, (int) (offset - end), ownIndexes.length));
        }
        if (footer == null) {
            footer = own;
        } else {
            own.getRow_groups().forEach(footer::addToRow_groups);
            footer.setNum_rows(footer.getNum_rows() + own.getNum_rows());
        }
    }

    private void move(RowGroup group, long shift, LongFunction<InputStream> indexAt) throws IOException {
        group.setFile_offset(group.getFile_offset() + shift);
        for (org.apache.parquet.format.ColumnChunk chunk : group.getColumns()) {
            ColumnMetaData column = chunk.getMeta_data();
            if (column.isSetBloom_filter_offset()) {
                throw new IllegalStateException("A column with a Bloom filter cannot be moved");
            }
            if (chunk.isSetOffset_index_offset()) {
                OffsetIndex offsets = Util.readOffsetIndex(indexAt.apply(chunk.getOffset_index_offset()));
                offsets.getPage_locations().forEach(page -> page.setOffset(page.getOffset() + shift));
                indexes.add(
                        chunk,
                        offsets,
                        chunk.isSetColumn_index_offset()
                                ? Optional.of(Util.readColumnIndex(indexAt.apply(chunk.getColumn_index_offset())))
                                : Optional.empty());
            }
            column.setData_page_offset(column.getData_page_offset() + shift);
            if (column.isSetDictionary_page_offset()) {
                column.setDictionary_page_offset(column.getDictionary_page_offset() + shift);
            }
        }
    }

    private void writeFooter() throws IOException {
        write(indexes.finish(footer, bytes));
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
