package io.evenjoin.storage.scan;

import static io.evenjoin.storage.scan.CompactReader.I64;
import static io.evenjoin.storage.scan.CompactReader.LIST;
import static io.evenjoin.storage.scan.CompactReader.STRUCT;

import java.io.ByteArrayOutputStream;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;

/**
 * A stored footer, decoded but for its column chunks, of which it knows only the places. Those are nearly all of a large
 * footer, and a task needs few of them. It never changes, so tasks share it.
 *
 * <pre>
 *   schema | row group [ chunk chunk chunk ] rows | row group [ chunk chunk chunk ] rows | properties
 *                        ^     ^     ^     ^                    ^     ^     ^     ^
 * </pre>
 */
final class FooterIndex {
    private static final int ROW_GROUPS = FileMetaData._Fields.ROW_GROUPS.getThriftFieldId();
    private static final int COLUMNS = RowGroup._Fields.COLUMNS.getThriftFieldId();
    private static final int META_DATA = ColumnChunk._Fields.META_DATA.getThriftFieldId();
    private static final int STORED_BYTES = ColumnMetaData._Fields.TOTAL_COMPRESSED_SIZE.getThriftFieldId();
    private static final int DATA_AT = ColumnMetaData._Fields.DATA_PAGE_OFFSET.getThriftFieldId();
    private static final int DICTIONARY_AT = ColumnMetaData._Fields.DICTIONARY_PAGE_OFFSET.getThriftFieldId();

    /** About what a decoded element of the schema, or a row group, takes. */
    private static final int OBJECT_BYTES = 128;

    private final byte[] stored;
    private final FileMetaData withoutChunks;

    /** For each row group, where each chunk begins, and where the last ends. */
    private final List<int[]> places = new ArrayList<>();

    private Boolean disjoint;

    FooterIndex(byte[] stored) {
        this.stored = stored;
        withoutChunks = Thrift.readFooter(cutOutChunks());
        MalformedFileException.check(places.size() == withoutChunks.getRow_groupsSize(), CompactReader.UNPARSABLE);
    }

    byte[] stored() {
        return stored;
    }

    long heldBytes() {
        long objects = withoutChunks.getSchemaSize() + (long) places.size();
        return stored.length
                + OBJECT_BYTES * objects
                + Integer.BYTES
                        * places.stream().mapToLong(bounds -> bounds.length).sum();
    }

    /** Its row groups have no columns. */
    FileMetaData withoutChunks() {
        return withoutChunks;
    }

    /** Returns row groups for one thread, which decode a column chunk when it is first asked for. */
    List<RowGroup> newRowGroups() {
        return IntStream.range(0, places.size())
                .mapToObj(group ->
                        withoutChunks.getRow_groups().get(group).deepCopy().setColumns(new Chunks(places.get(group))))
                .toList();
    }

    /** A damaged offset would give one column the pages of another, and nothing in a page says whose it is. */
    synchronized boolean hasDisjointChunks() {
        if (disjoint == null) {
            LongStream.Builder starts = LongStream.builder();
            LongStream.Builder ends = LongStream.builder();
            for (int group = 0; group < places.size(); group++) {
                int chunks =
                        withoutChunks.getRow_groups().get(group).getNum_rows() > 0 ? places.get(group).length - 1 : 0;
                for (int chunk = 0; chunk < chunks; chunk++) {
                    addSpan(new CompactReader(stored, places.get(group)[chunk]), starts, ends);
                }
            }
            long[] first = starts.build().sorted().toArray();
            long[] last = ends.build().sorted().toArray();
            disjoint = IntStream.range(1, first.length).allMatch(next -> first[next] >= last[next - 1]);
        }
        return disjoint;
    }

    private static void addSpan(CompactReader chunk, LongStream.Builder starts, LongStream.Builder ends) {
        if (chunk.findField(META_DATA, STRUCT)) {
            long[] numbers = chunk.numbersOfStruct(I64, DICTIONARY_AT + 1);
            long start = Footer.startOf(numbers[DICTIONARY_AT], numbers[DATA_AT]);
            starts.add(start);
            ends.add(start + Math.max(0, numbers[STORED_BYTES]));
        }
    }

    /** Returns the footer with an empty list in the place of each row group's chunks. */
    private byte[] cutOutChunks() {
        CompactReader reader = new CompactReader(stored, 0);
        ByteArrayOutputStream rest = new ByteArrayOutputStream();
        int copied = 0;
        for (int groups = reader.findField(ROW_GROUPS, LIST) ? reader.beginStructs() : 0; groups > 0; groups--) {
            MalformedFileException.check(reader.findField(COLUMNS, LIST), CompactReader.UNPARSABLE);
            rest.write(stored, copied, reader.position() - copied);
            rest.write(CompactReader.NO_STRUCTS);
            int[] ofGroup = new int[reader.beginStructs() + 1];
            Arrays.setAll(ofGroup, chunk -> chunk == 0 ? reader.position() : reader.skipStruct());
            places.add(ofGroup);
            copied = reader.position();
            reader.skipStruct();
        }
        rest.write(stored, copied, stored.length - copied);
        return rest.toByteArray();
    }

    private final class Chunks extends AbstractList<ColumnChunk> implements RandomAccess {
        private final int[] bounds;
        private ColumnChunk[] decoded;

        Chunks(int[] bounds) {
            this.bounds = bounds;
        }

        @Override
        public ColumnChunk get(int index) {
            if (decoded == null) {
                decoded = new ColumnChunk[size()];
            }
            if (decoded[index] == null) {
                decoded[index] = Thrift.readInFooter(new ColumnChunk(), stored, bounds[index], bounds[index + 1]);
            }
            return decoded[index];
        }

        @Override
        public int size() {
            return bounds.length - 1;
        }
    }
}
