package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Column;
import io.evenjoin.core.error.CountCheck;
import io.evenjoin.storage.parquet.EncodedRowGroup.ColumnChunk;
import io.evenjoin.storage.parquet.InputChunks.Levels;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.PrimitiveType;

/**
 * Makes a column chunk of some rows of an input's. It works on one column at a time, so that all its buffers stay in the
 * core's cache. Every byte is written anew, so the input may be of any writer, codec or version.
 *
 * <pre>
 *   ids ------------------------- IdPage --------------+
 *   the entries that they use -------------------------+--> ChunkEncoder
 *   values of other pages ------- LeafBuffer, as usual +
 * </pre>
 */
final class ChunkThinner implements InputChunks.Entries {
    private static final int MAX_PAGE_IDS = 1 << 17;
    private static final int PAGES_PER_FORM = 8;

    /** A trial may look up every value of its buffer. */
    private static final int TRIAL_ENTRIES = 8192;

    private final RowGroups groups;
    private final IdPage ids;
    private final IndexList inOrder = new IndexList();
    private final Map<ColumnDescriptor, Leaf> leaves = new HashMap<>();

    /** Columns of one type and the same levels use one buffer in turn. */
    private final Map<List<Object>, LeafBuffer> buffers = new HashMap<>();

    private final int pageIds;
    private final int bufferBytes;

    // The open chunk.
    private Leaf leaf;
    private PageMemory memory;
    private Values dictionary;
    private int rowsLeft;

    /** What is remembered of a column from one chunk to the next. */
    private static final class Leaf {
        final ChunkEncoder encoder;
        IdPage.Form form;
        int pagesLeft;

        Leaf(ChunkEncoder encoder) {
            this.encoder = encoder;
        }
    }

    ChunkThinner(RowGroups groups) {
        this.groups = groups;
        ids = new IdPage(groups.pageEncoder());
        pageIds = Math.min(MAX_PAGE_IDS, groups.limits().pageBytes() / Integer.BYTES);
        bufferBytes = groups.limits().pageBytes() / 2;
    }

    /** See {@link InputChunks.Chunk#pick}. */
    ColumnChunk thin(InputChunks.Chunk input, ColumnDescriptor column, PickedRows rows, PageMemory target) {
        leaf = leaves.computeIfAbsent(column, this::newLeaf);
        memory = target;
        dictionary = null;
        rowsLeft = rows.count();
        ids.open(column);
        input.pick(rows, this);
        encodeIds();
        encodeValues();
        CountCheck.require(rowsLeft, "rows of a column chunk were not picked");
        return leaf.encoder.finish(memory);
    }

    @Override
    public IdList addIds(Levels levels) {
        if (ids.entries() >= pageIds && levels.entries() > 0 && firstRow(levels) == 0) {
            encodeIds();
        }
        return ids.add(levels);
    }

    @Override
    public void setDictionarySize(int size) {
        ids.setDictionarySize(size);
    }

    @Override
    public void addValues(Levels levels, Column values) {
        encodeIds();
        LeafBuffer buffer = leaf.encoder.leaf();
        boolean isFull = buffer.heldBytes() >= bufferBytes
                || (buffer.definedCount() >= TRIAL_ENTRIES && leaf.encoder.awaitsTrial());
        int cut = isFull ? firstRow(levels) : levels.entries();
        buffer(levels.part(0, cut), values, 0);
        if (cut < levels.entries()) {
            encodeValues();
            buffer(levels.part(cut, levels.entries() - cut), values, cut);
        }
    }

    @Override
    public void addToDictionary(Column values, int count) {
        encodeIds();
        dictionary.gather(values, groups.pageEncoder().identity(count), 0, count);
    }

    /** A page must begin with a row. Returns the number of entries if none begins one. */
    private static int firstRow(Levels levels) {
        int entry = 0;
        while (levels.repetitions() != null && entry < levels.entries() && levels.repetitions()[entry] > 0) {
            entry++;
        }
        return entry;
    }

    private void buffer(Levels levels, Column values, int from) {
        int to = from + levels.entries();
        if (from == to) {
            return;
        }
        int[] positions = groups.pageEncoder().identity(to);
        if (levels.definitions() == null) {
            leaf.encoder.leaf().gather(values, positions, from, to);
        } else {
            leaf.encoder.leaf().gatherEntries(values, positions, from, to, levels.repetitions(), levels.definitions());
        }
    }

    private void encodeIds() {
        if (ids.entries() == 0) {
            return;
        }
        // See ChunkEncoder for why a list's pages need the dictionary's encoding even before they have a value.
        if (dictionary == null && (ids.hasIds() || leaf.encoder.leaf().isRepeated())) {
            dictionary = leaf.encoder.beginWithIds();
        }
        if (leaf.pagesLeft == 0) {
            leaf.form = ids.cheapestForm();
            leaf.pagesLeft = ids.hasIds() ? PAGES_PER_FORM : 1;
        }
        leaf.pagesLeft--;
        PageEncoder.DataPage page = ids.finish(leaf.form, dictionary != null, memory);
        leaf.encoder.addWithoutBounds(page);
        rowsLeft -= (int) page.rows();
    }

    private void encodeValues() {
        int rows = leaf.encoder.leaf().rows();
        if (rows == 0) {
            return;
        }
        inOrder.clear();
        inOrder.addSpan(groups.pageEncoder().identity(rows), 0, rows, 1);
        groups.chooser().chooseAlone(leaf.encoder, (rowsLeft + rows - 1) / rows);
        leaf.encoder.encodeBuffer(memory);
        rowsLeft -= rows;
    }

    private Leaf newLeaf(ColumnDescriptor column) {
        PrimitiveType type = column.getPrimitiveType();
        LeafBuffer buffer = buffers.computeIfAbsent(
                Arrays.asList(
                        type.getPrimitiveTypeName(),
                        type.getTypeLength(),
                        type.getLogicalTypeAnnotation(),
                        column.getMaxRepetitionLevel(),
                        column.getMaxDefinitionLevel()),
                any -> new LeafBuffer(column));
        return new Leaf(new ChunkEncoder(
                buffer, inOrder, groups.pageEncoder(), groups.limits().pageBytes()));
    }
}
