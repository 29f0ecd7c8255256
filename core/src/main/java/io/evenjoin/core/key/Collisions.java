package io.evenjoin.core.key;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.LongColumn;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntBiFunction;

/**
 * The overflow area of a {@link GroupTable}: the groups of keys whose hash another key had first. They are kept in a
 * search tree, so a look-up takes logarithmic time even if all keys collide. It is nearly always empty.
 */
final class Collisions {
    private final GroupTable table;
    private final Map<ByteBuffer, Integer> groups = new TreeMap<>();

    /** The key columns of some rows, and those of the first rows of the groups that their hashes led to. */
    record Candidates(List<Column> own, List<Column> first, int[] firstRows) {
        boolean agree() {
            for (int part = 0; part < own.size(); part++) {
                if (!KeyEquality.holds(own.get(part), first.get(part), firstRows)) {
                    return false;
                }
            }
            return true;
        }
    }

    Collisions(GroupTable table) {
        this.table = table;
    }

    /** Corrects the result of {@link GroupTable#insert}, making new groups as needed. */
    void insert(Candidates candidates, int[] groupOfRow) {
        correct(candidates, groupOfRow, (key, row) -> groups.computeIfAbsent(key, any -> table.newGroup(row)));
    }

    /** Corrects the result of {@link GroupTable#find}. */
    void find(Candidates candidates, int[] groupOfRow) {
        correct(candidates, groupOfRow, (key, row) -> groups.getOrDefault(key, table.groups()));
    }

    void put(List<Column> key, int row, int group) {
        groups.put(encode(key, row), group);
    }

    private static void correct(Candidates candidates, int[] groupOfRow, ToIntBiFunction<ByteBuffer, Integer> group) {
        if (candidates.agree()) {
            return;
        }
        for (int row = 0; row < groupOfRow.length; row++) {
            int first = candidates.firstRows()[row];
            ByteBuffer key = encode(candidates.own(), row);
            if (first != GroupTable.NO_ROW && !key.equals(encode(candidates.first(), first))) {
                groupOfRow[row] = group.applyAsInt(key, row);
            }
        }
    }

    /** Encodes a key for the search tree: for each part a null flag, its value or its length, and its bytes. */
    private static ByteBuffer encode(List<Column> key, int row) {
        ByteBuffer bytes = ByteBuffer.allocate(key.stream()
                .mapToInt(part -> 1 + Long.BYTES + (part instanceof BytesColumn values ? values.length(row) : 0))
                .sum());
        for (Column part : key) {
            bytes.put((byte) (part.isNull(row) ? 1 : 0));
            if (part instanceof BytesColumn values) {
                bytes.putLong(values.length(row)).put(values.bytes(), values.offsets()[row], values.length(row));
            } else {
                bytes.putLong(((LongColumn) part).values()[row]);
            }
        }
        return bytes.flip();
    }
}
