package io.evenjoin.storage.scan;

import static io.evenjoin.core.batch.BytesColumn.SLACK_BYTES;

import io.evenjoin.core.batch.Words;
import io.evenjoin.storage.scan.PageReader.Page;
import java.util.Arrays;

/**
 * Presents a leaf that has only structs above it as a flat column: either its values, which are null wherever the leaf
 * or a struct is, or the presence of its struct. Each of its entries is a row, so the pages are the file's own.
 */
final class StructPages implements Pages {
    private static final int BLOCK_ROWS = 4 * Long.SIZE;

    private final PageReader pages;
    private final StoredLeaf leaf;
    private final long[] block = new long[BLOCK_ROWS];
    private byte[] bits = new byte[0];

    StructPages(PageReader pages, StoredLeaf leaf) {
        this.pages = pages;
        this.leaf = leaf;
    }

    @Override
    public Page next(long rowsAhead) {
        Page page = pages.next(rowsAhead);
        if (leaf.path().isPresence()) {
            return Page.withoutNulls(page.rowsSkipped(), page.rows(), presence(page.levels()));
        }
        if (leaf.maxDefinition() <= 1) {
            return page;
        }
        return page.withLevels(page.levels().skipIfAll(leaf.maxDefinition(), page.rows()) ? null : flatLevels(page));
    }

    @Override
    public long heldBytes() {
        return pages.heldBytes() + (long) Long.BYTES * block.length + bits.length;
    }

    private Decoder presence(RleBitPackingDecoder levels) {
        int[] definitions = leaf.definitions();
        return (values, count) -> {
            if (levels == null || levels.skipIfAll(leaf.maxDefinition(), count)) {
                Arrays.fill(values, 0, count, definitions[leaf.maxDefinition()]);
                return;
            }
            levels.read(values, count);
            for (int i = 0; i < count; i++) {
                values[i] = definitions[(int) values[i]];
            }
        };
    }

    /** Returns one bit for each of the page's rows, which is set if it has a value. */
    private RleBitPackingDecoder flatLevels(Page page) {
        int length = page.rows() / Byte.SIZE + 1;
        if (bits.length < length + SLACK_BYTES) {
            bits = new byte[length + SLACK_BYTES];
        }
        for (int done = 0, rows; done < page.rows(); done += rows) {
            rows = Math.min(BLOCK_ROWS, page.rows() - done);
            page.levels().read(block, rows);
            for (int from = 0; from < rows; from += Long.SIZE) {
                Words.put(bits, (done + from) / Byte.SIZE, definedBits(from, Math.min(rows, from + Long.SIZE)));
            }
        }
        MalformedFileException.check(!page.levels().isInsideRepeatedRun(), "a page has more levels than rows");
        return RleBitPackingDecoder.ofBits(bits, page.rows());
    }

    private long definedBits(int from, int to) {
        long defined = leaf.maxDefinition();
        long word = 0;
        long excess = 0;
        for (int i = from; i < to; i++) {
            long missing = defined - block[i];
            word |= (missing - 1) >>> (Long.SIZE - 1) << i;
            excess |= missing;
        }
        MalformedFileException.check(excess >= 0, "a definition level is greater than its column allows");
        return word;
    }
}
