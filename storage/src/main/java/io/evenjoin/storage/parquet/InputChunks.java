package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.StoredRows;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;

/** Stretches of Parquet files, as the writer sees them when it copies or thins their column chunks. */
public interface InputChunks extends StoredRows.Files {
    /** How many rows each stretch has. */
    List<Long> stretchRows();

    Stretch open(int stretch);

    @Override
    default long rows() {
        return stretchRows().stream().mapToLong(Long::longValue).sum();
    }

    /** Consecutive rows of one open file. Only one of its chunks can be read at a time. */
    interface Stretch extends AutoCloseable {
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
     * The part of a row group that lies within a stretch.
     *
     * @param firstRow within the stretch
     * @param storedRows those of the whole row group
     * @param chunks one for each column
     */
    record Group(int firstRow, int rows, long storedRows, List<Chunk> chunks) {}

    interface Chunk {
        /** Its statistics may be false. */
        ColumnMetaData metadata();

        /** About how large it is as a batch. */
        long decodedBytes();

        /** Whether other tasks read the rest of its row group, and its dictionary is too large for each to hold one unasked. */
        boolean isPartWithLargeDictionary();

        /** The length of a FIXED_LEN_BYTE_ARRAY. */
        int typeLength();

        /** False for a flat column that allows no nulls. */
        boolean hasLevels();

        /**
         * Whether its pages are of a kind that may be passed on. They then hold exactly the values that the reader would
         * give, and any levels are those of a result, in which all may be null.
         */
        boolean isCopyable();

        /**
         * Hands over its dictionary page and its data pages, and returns how many of its entries have no value. It fails
         * on any damage that decoding finds, though perhaps only after the damaged page.
         *
         * @param values gets values that occur, among which are the least, the greatest and any NaN. It gets no nulls.
         */
        long forEachPage(Consumer<Page> pages, ObjIntConsumer<Column> values);

        /** Hands over the entries of some rows, which count from the group's first. */
        void pick(PickedRows rows, Entries target);
    }

    /** It is valid only while it is handed over. */
    interface Page {
        PageHeader header();

        ByteBuffer compressed();

        ByteBuffer decompressed();
    }

    /**
     * Takes a chunk's entries in blocks, each valid only during its call. All blocks of ids come first, and those of
     * values begin with a row.
     */
    interface Entries {
        /** Returns a list, to which the caller must append an id for each of these entries that has a value. */
        IdList addIds(Levels levels);

        /** Says how many distinct ids there have been so far. They count from zero. */
        void setDictionarySize(int size);

        /** @param values has a row for each entry, as in a batch */
        void addValues(Levels levels, Column values);

        /** Takes the values of the next ids, after all the blocks. */
        void addToDictionary(Column values, int count);
    }

    /**
     * The levels that some entries have in a result.
     *
     * @param repetitions null outside a list
     * @param definitions null in a flat column, and may be so outside a list if each entry has a value
     * @param present for a flat column, which of its entries have a value. It may be null if all do.
     */
    record Levels(int entries, int[] repetitions, int[] definitions, BitList present) {
        /** Which of the 64 entries from {@code first} on have a value, if some have none. */
        public long valueBits(int first, int defined) {
            if (present != null) {
                return present.words()[first / Long.SIZE];
            }
            long bits = 0;
            for (int i = first; i < Math.min(entries, first + Long.SIZE); i++) {
                bits |= (long) ((defined - 1 - definitions[i]) >>> (Integer.SIZE - 1)) << i;
            }
            return bits;
        }

        /** For a block of values, whose column has a flat one's nulls. */
        public Levels part(int from, int count) {
            return new Levels(count, part(repetitions, from, count), part(definitions, from, count), null);
        }

        private static int[] part(int[] levels, int from, int count) {
            return levels == null || from == 0 ? levels : Arrays.copyOfRange(levels, from, from + count);
        }
    }
}
