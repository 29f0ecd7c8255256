package io.evenjoin.storage.parquet;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Words;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.result.RowPairs;
import io.evenjoin.core.result.Tile.Chunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;

/**
 * Finds columns of the two sides that are equal in every matched row, as the two keys are, so that one column chunk is
 * encoded and then written for both. It looks at the values and not at the plan, and at every row: keys that match
 * need not have the same bytes, as 0.0 and -0.0 do not. A pair of columns that differs once is given up.
 */
final class EqualColumns {
    /** The fewest rows in which to search, because fewer could be equal by chance. */
    private static final int MIN_ROWS = 32;

    /** Bounds the search, which compares every field of one side with every field of the other. */
    private static final int MAX_FIELDS = 256;

    /** A flat field: its column in its side's batches, and its index among the schema's leaves. */
    private record Field(int column, int leaf, PrimitiveType type) {}

    /** @param skipped the side whose column is not encoded */
    private record Equal(Both<Field> fields, Side skipped) {}

    private final Both<List<Field>> fields = Both.of(side -> new ArrayList<>());
    private final List<Equal> found = new ArrayList<>();
    private boolean searched;

    EqualColumns(ResultLayout layout, MessageType schema) {
        for (int i = 0, leaf = 0; i < schema.getFieldCount(); i++) {
            ResultColumn source = layout.fields().get(i).source();
            List<Field> ofSide = fields.on(source.side());
            if (layout.fields().get(i) instanceof ResultField.Flat && ofSide.size() < MAX_FIELDS) {
                ofSide.add(new Field(source.index(), leaf, schema.getType(i).asPrimitiveType()));
            }
            leaf += new MessageType("", schema.getType(i)).getPaths().size();
        }
    }

    /**
     * Tells the encoder which columns share a chunk, before it is given these pairs.
     *
     * @param distinct the distinct rows among the pairs
     */
    void update(RowGroupEncoder encoder, RowPairs pairs, int from, int to, Both<Chunk> distinct) {
        for (int i = found.size() - 1; i >= 0; i--) {
            Equal equal = found.get(i);
            if (!areEqual(equal.fields(), pairs, from, to)) {
                encoder.stopSharing(
                        equal.skipped(), equal.fields().on(equal.skipped()).leaf());
                found.remove(i);
            }
        }
        if (!searched && encoder.isEmpty() && to - from >= MIN_ROWS) {
            searched = true;
            search(
                    encoder,
                    pairs,
                    from,
                    to,
                    distinct.left().rows() >= distinct.right().rows() ? Side.LEFT : Side.RIGHT);
        }
    }

    private void search(RowGroupEncoder encoder, RowPairs pairs, int from, int to, Side skipped) {
        for (Field copy : fields.on(skipped)) {
            // Columns that are mostly null would often look equal.
            if (pairs.batch(skipped).column(copy.column()).isNull(pairs.positions(skipped)[from])) {
                continue;
            }
            for (Field source : fields.on(skipped.other())) {
                Both<Field> both = Both.of(side -> side == skipped ? copy : source);
                if (haveOneType(copy.type(), source.type()) && areEqual(both, pairs, from, to)) {
                    encoder.shareChunk(skipped, copy.leaf(), source.leaf());
                    found.add(new Equal(both, skipped));
                    break;
                }
            }
        }
    }

    private static boolean haveOneType(PrimitiveType one, PrimitiveType other) {
        return one.getPrimitiveTypeName() == other.getPrimitiveTypeName()
                && one.getTypeLength() == other.getTypeLength()
                && Objects.equals(one.getLogicalTypeAnnotation(), other.getLogicalTypeAnnotation());
    }

    private static boolean areEqual(Both<Field> fields, RowPairs pairs, int from, int to) {
        Column left = pairs.left().column(fields.left().column());
        Column right = pairs.right().column(fields.right().column());
        boolean values;
        if (left instanceof LongColumn leftNumbers && right instanceof LongColumn rightNumbers) {
            values = areEqual(leftNumbers.values(), rightNumbers.values(), pairs, from, to);
        } else {
            values = left instanceof BytesColumn leftBytes
                    && right instanceof BytesColumn rightBytes
                    && areEqual(leftBytes, rightBytes, pairs, from, to);
        }
        return values
                && ((left.nulls() == null && right.nulls() == null) || haveSameNulls(left, right, pairs, from, to));
    }

    private static boolean areEqual(long[] left, long[] right, RowPairs pairs, int from, int to) {
        int[] leftRows = pairs.leftRows();
        int[] rightRows = pairs.rightRows();
        for (int i = from; i < to; i++) {
            if (left[leftRows[i]] != right[rightRows[i]]) {
                return false;
            }
        }
        return true;
    }

    private static boolean areEqual(BytesColumn left, BytesColumn right, RowPairs pairs, int from, int to) {
        int[] leftRows = pairs.leftRows();
        int[] rightRows = pairs.rightRows();
        if (left.fixedLength() != BytesColumn.VARIABLE && left.fixedLength() == right.fixedLength()) {
            return areEqualFixed(left, right, pairs, from, to);
        }
        for (int i = from; i < to; i++) {
            int length = left.length(leftRows[i]);
            if (length != right.length(rightRows[i])
                    || !Words.equal(
                            left.bytes(),
                            left.offsets()[leftRows[i]],
                            right.bytes(),
                            right.offsets()[rightRows[i]],
                            length)) {
                return false;
            }
        }
        return true;
    }

    private static boolean areEqualFixed(BytesColumn left, BytesColumn right, RowPairs pairs, int from, int to) {
        int[] leftRows = pairs.leftRows();
        int[] rightRows = pairs.rightRows();
        int length = left.fixedLength();
        int leftFirst = left.offsets()[0];
        int rightFirst = right.offsets()[0];
        byte[] leftBytes = left.bytes();
        byte[] rightBytes = right.bytes();
        for (int i = from; i < to; i++) {
            if (!Words.equal(
                    leftBytes,
                    leftFirst + leftRows[i] * length,
                    rightBytes,
                    rightFirst + rightRows[i] * length,
                    length)) {
                return false;
            }
        }
        return true;
    }

    private static boolean haveSameNulls(Column left, Column right, RowPairs pairs, int from, int to) {
        for (int i = from; i < to; i++) {
            if (left.isNull(pairs.leftRows()[i]) != right.isNull(pairs.rightRows()[i])) {
                return false;
            }
        }
        return true;
    }
}
