package io.evenjoin.core.key;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.key.Collisions.Candidates;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Assigns a group id, from zero, to each distinct row of a series of batches. Null is a value like any other. As in
 * {@link KeyGroups}, hashes are looked up first and keys compared afterwards.
 */
public final class GroupByHash {
    private final Key key;
    private final KeyHash hash;
    private final BatchBuilder keys;
    private GroupTable table = new GroupTable(0);
    private Collisions collisions = new Collisions(table);
    private long[] hashes = new long[0];

    public GroupByHash(List<ColumnType> columnTypes, KeyHash routingHash) {
        hash = routingHash.remixed();
        key = new Key(IntStream.range(0, columnTypes.size())
                .mapToObj(column -> new Key.Part(column, true))
                .toList());
        keys = new BatchBuilder(columnTypes, 0);
    }

    public int size() {
        return table.groups();
    }

    public long keyBytes() {
        return keys.sizeBytes();
    }

    /** Returns the distinct rows, by group id. */
    public Batch keys() {
        return new Batch(size(), keys.build().columns());
    }

    public int[] groupIds(Batch batch) {
        if (size() + batch.rows() > hashes.length) {
            rebuild(2 * size() + batch.rows());
        }
        hash.hash(key, batch, hashes);
        int known = size();
        int[] groupIds = table.insert(hashes, batch.rows());
        keys.gather(batch, table.firstRows(), known, size());
        int withCells = size();
        collisions.insert(new Candidates(batch.columns(), keys().columns(), groupIds), groupIds);
        keys.gather(batch, table.firstRows(), withCells, size());
        return groupIds;
    }

    /** Rebuilds the table with more capacity. The known keys all differ, so they keep their ids. */
    private void rebuild(int capacity) {
        Batch known = keys();
        hashes = new long[capacity];
        table = new GroupTable(capacity);
        collisions = new Collisions(table);
        hash.hash(key, known, hashes);
        for (int groupId = 0; groupId < known.rows(); groupId++) {
            if (!table.insertNew(hashes[groupId], groupId)) {
                collisions.put(known.columns(), groupId, groupId);
            }
        }
    }
}
