package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.StoredRows;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;

/** Stretches of Parquet files, as the writer sees them when it copies their column chunks. */
public interface InputChunks extends StoredRows.Files {
    /** How many rows each stretch has. */
    List<Long> stretchRows();

    Stretch open(int stretch);

    @Override
    default long rows() {
        return stretchRows().stream().mapToLong(Long::longValue).sum();
    }

    /** Consecutive rows of one open file. */
    interface Stretch extends AutoCloseable {
        /** The row groups that lie wholly within it, if the file is of a kind whose pages may be passed on. */
        List<Group> groups();

        /**
         * Says which chunks will be read, in that order, so that an object store gets few requests. Returns the most
         * memory that fetching them ahead will take.
         */
        long announce(List<Chunk> chunks);

        @Override
        void close();
    }

    /**
     * @param firstRow within the stretch
     * @param decodedBytes about how large each column is as a batch
     * @param chunks for each column, its chunk if that stores exactly the values that the reader would give
     */
    record Group(int firstRow, int rows, List<Long> decodedBytes, List<Optional<Chunk>> chunks) {}

    interface Chunk {
        /** Its statistics may be false. */
        ColumnMetaData metadata();

        /** The length of a FIXED_LEN_BYTE_ARRAY. */
        int typeLength();

        /** False for a flat column that allows no nulls. Any other has the levels of a result, in which all may be null. */
        boolean hasLevels();

        boolean isFlat();

        /**
         * Hands over its dictionary page and its data pages. It fails on any damage that decoding finds, though perhaps
         * only after the damaged page. Only one chunk of a stretch can be read at a time.
         *
         * @param values gets all the values of a flat column, some rows at a time
         */
        void forEachPage(Consumer<Page> pages, ObjIntConsumer<Column> values);
    }

    /** It is valid only while it is handed over. */
    interface Page {
        PageHeader header();

        ByteBuffer compressed();

        ByteBuffer decompressed();
    }
}
