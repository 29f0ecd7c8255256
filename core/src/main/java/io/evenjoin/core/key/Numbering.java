package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Shape;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Numbers the distinct rows of batch after batch, in the order that they come. Null is a value like any other. As in
 * {@link KeyGroups}, hashes are looked up first and keys compared afterwards; if two differed, the hash function changes.
 */
public final class Numbering {
    private final Key key;
    private final BatchBuilder keys;
    private GroupTable table = new GroupTable(0);
    private long[] hashes = new long[0];
    private long attempt = 1;

    public Numbering(List<Shape> shapes) {
        key = new Key(IntStream.range(0, shapes.size())
                .mapToObj(column -> new Key.Part(column, true))
                .toList());
        keys = new BatchBuilder(shapes, 0);
    }

    public int size() {
        return table.groups();
    }

    public long keyBytes() {
        return keys.sizeBytes();
    }

    /** The row of each number. */
    public Batch keys() {
        return new Batch(size(), keys.build().columns());
    }

    public int[] numbers(Batch batch) {
        if (size() + batch.rows() > hashes.length) {
            rebuild(2 * size() + batch.rows());
        }
        while (true) {
            int known = size();
            int[] numbers = insert(batch);
            keys.gather(batch, table.firstRows(), known, size());
            if (agree(batch, numbers)) {
                return numbers;
            }
            attempt++;
            rebuild(hashes.length);
        }
    }

    private int[] insert(Batch batch) {
        key.hash(batch, Key.mix(attempt), hashes);
        return table.insert(hashes, batch.rows());
    }

    private boolean agree(Batch batch, int[] numbers) {
        Batch known = keys();
        return IntStream.range(0, known.columns().size())
                .allMatch(column -> Agreement.holds(batch.column(column), known.column(column), numbers));
    }

    /** The known keys all differ, so they keep their numbers unless two share a hash. */
    private void rebuild(int capacity) {
        Batch known = keys();
        hashes = new long[capacity];
        while (true) {
            table = new GroupTable(capacity);
            insert(known);
            if (size() == known.rows()) {
                return;
            }
            attempt++;
        }
    }
}
