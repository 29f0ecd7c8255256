package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The key value that mappers saw on a hot route. A route is chosen by hash, so two keys may share one. That does not
 * matter to tiles, which compare keys; but a product can be packed only if all its rows are known to have one key.
 *
 * @param label the key as text, for reports
 * @param parts the key's values, with null for a null; or null, unless all the route's rows are known to have them
 */
public record HotKeyValue(String label, byte[][] parts) implements Serializable {
    static HotKeyValue ofLabel(String label) {
        return new HotKeyValue(label, null);
    }

    static HotKeyValue of(String label, Key key, Batch batch, int row) {
        return new HotKeyValue(
                label,
                key.parts().stream()
                        .map(part -> value(batch.column(part.column()), row))
                        .toArray(byte[][]::new));
    }

    boolean isOneKey() {
        return parts != null;
    }

    /** Returns this value, without its {@link #parts} if that row has another key. */
    HotKeyValue and(Key key, Batch batch, int row) {
        for (int part = 0; isOneKey() && part < parts.length; part++) {
            if (!has(batch.column(key.parts().get(part).column()), row, parts[part])) {
                return ofLabel(label);
            }
        }
        return this;
    }

    HotKeyValue and(HotKeyValue other) {
        return Arrays.deepEquals(parts, other.parts) ? this : ofLabel(label);
    }

    private static byte[] value(Column column, int row) {
        if (column.isNull(row)) {
            return null;
        }
        return column instanceof BytesColumn values
                ? Arrays.copyOfRange(values.bytes(), values.offsets()[row], values.offsets()[row + 1])
                : ByteBuffer.allocate(Long.BYTES)
                        .putLong(((LongColumn) column).values()[row])
                        .array();
    }

    private static boolean has(Column column, int row, byte[] value) {
        if (column.isNull(row) || value == null) {
            return column.isNull(row) && value == null;
        }
        return column instanceof BytesColumn values
                ? Arrays.equals(
                        values.bytes(), values.offsets()[row], values.offsets()[row + 1], value, 0, value.length)
                : ((LongColumn) column).values()[row] == ByteBuffer.wrap(value).getLong();
    }
}
