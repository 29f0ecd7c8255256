package io.evenjoin.core.spec;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.batch.SortedLongs;
import java.io.Serializable;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;

/**
 * An ORDER BY over right rows. Of equally near partners, an as-of join takes the first. The order depends on the rows'
 * values alone, so neither the files nor the plan can change the choice.
 */
public record TieOrder(List<Part> parts) implements Serializable {
    public record Part(int column, Values values, boolean descending, boolean nullsFirst) implements Serializable {}

    /** What a column's bits stand for. */
    public enum Values {
        INTEGER,
        FLOAT,
        DOUBLE,
        /** Big-endian two's complement, of any length. */
        WIDE_INTEGER,
        /** Compared byte by byte, without sign. */
        BYTES
    }

    /** Returns a negative number if the first row comes before the second. They may be in different batches. */
    public int compare(Batch batch, int row, Batch others, int otherRow) {
        for (Part part : parts) {
            int order = compare(part, batch.column(part.column()), row, others.column(part.column()), otherRow);
            if (order != 0) {
                return order;
            }
        }
        return 0;
    }

    private static int compare(Part part, Column a, int rowA, Column b, int rowB) {
        if (a.isNull(rowA) || b.isNull(rowB)) {
            return Boolean.compare(a.isNull(rowA), b.isNull(rowB)) * (part.nullsFirst() ? -1 : 1);
        }
        int ascending = switch (part.values()) {
            case INTEGER, FLOAT, DOUBLE -> Long.compare(rank(part.values(), a, rowA), rank(part.values(), b, rowB));
            case WIDE_INTEGER -> new BigInteger(bytes(a, rowA)).compareTo(new BigInteger(bytes(b, rowB)));
            case BYTES -> Arrays.compareUnsigned(bytes(a, rowA), bytes(b, rowB));
        };
        return part.descending() ? -ascending : ascending;
    }

    private static long rank(Values values, Column column, int row) {
        long bits = ((LongColumn) column).values()[row];
        return switch (values) {
            case FLOAT -> SortedLongs.rank(Float.intBitsToFloat((int) bits));
            case DOUBLE -> SortedLongs.rank(Double.longBitsToDouble(bits));
            default -> bits;
        };
    }

    private static byte[] bytes(Column column, int row) {
        if (column instanceof DictionaryColumn encoded) {
            int id = encoded.ids()[row];
            return id == Dictionary.ABSENT
                    ? bytes(encoded.others(), row)
                    : bytes(encoded.dictionary().entries(), id);
        }
        BytesColumn plain = (BytesColumn) column;
        return Arrays.copyOfRange(plain.bytes(), plain.offsets()[row], plain.offsets()[row + 1]);
    }
}
