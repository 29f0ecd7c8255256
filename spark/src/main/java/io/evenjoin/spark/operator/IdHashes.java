package io.evenjoin.spark.operator;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyHash;
import io.evenjoin.spark.rows.Iterators;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import scala.Tuple2;

/**
 * Proves that ids are unique by shuffling eight bytes for each. Equal ids have equal hashes, so if no hash repeats, no
 * id does. A second hash chooses the partition, which makes a collision unlikely even among billions of ids. A
 * collision only costs time: the caller then assumes that ids repeat.
 *
 * <pre>
 *   id --+--> first hash ---> chunks of hashes --> Spark's shuffle --> a hash set for each partition
 *        +--> second hash --> their partition
 * </pre>
 *
 * @param slots the size of each hash set: a power of two
 */
record IdHashes(Key id, KeyHash first, KeyHash second, int partitions, int slots) implements Serializable {
    private static final int BUFFERED_HASHES = 1 << 19;
    private static final int MIN_CHUNK_HASHES = 32;
    private static final int MIN_SLOTS = 1 << 10;
    private static final int MAX_SLOTS = 1 << 26;

    /** Sizes the sets to be at most half full, in a quarter of a task's memory. */
    static IdHashes of(int columns, double mostRows, int cores, long taskMemoryBytes) {
        Key id = new Key(IntStream.range(0, columns)
                .mapToObj(column -> new Key.Part(column, true))
                .toList());
        long affordable = Math.min(MAX_SLOTS, taskMemoryBytes / 4 / Long.BYTES);
        int slots = (int) Long.highestOneBit(Math.max(MIN_SLOTS, Math.min(affordable, (long) (2 * mostRows / cores))));
        int partitions = (int) Math.max(1, Math.ceil(2 * mostRows / slots));
        return new IdHashes(id, KeyHash.random(), KeyHash.random(), partitions, slots);
    }

    /** Returns chunks of the rows' hashes, each with its partition. */
    Iterator<Tuple2<Integer, byte[]>> chunks(Iterator<Batch> batches) {
        int size = Math.max(MIN_CHUNK_HASHES, BUFFERED_HASHES / partitions);
        long[] buffer = new long[partitions * size];
        int[] counts = new int[partitions];
        return Iterators.flatMap(batches, batch -> {
            List<Tuple2<Integer, byte[]>> full = new ArrayList<>();
            long[] hashes = first.hash(id, batch);
            long[] others = second.hash(id, batch);
            for (int row = 0; row < hashes.length; row++) {
                int partition = Key.reduce(others[row], partitions);
                buffer[partition * size + counts[partition]++] = hashes[row] + Key.mix(others[row]);
                if (counts[partition] == size) {
                    full.add(chunk(partition, buffer, size, counts));
                }
            }
            if (!batches.hasNext()) {
                IntStream.range(0, partitions)
                        .filter(partition -> counts[partition] > 0)
                        .forEach(partition -> full.add(chunk(partition, buffer, size, counts)));
            }
            return full.iterator();
        });
    }

    /** Whether no hash of a partition repeats. It is also false if the partition has far more than was expected. */
    boolean areDistinct(Iterator<byte[]> chunks) {
        long[] set = new long[slots];
        int room = slots - slots / 8;
        while (chunks.hasNext()) {
            LongBuffer hashes = longsOf(chunks.next());
            room -= hashes.remaining();
            if (room < 0 || !addAll(hashes, set)) {
                return false;
            }
        }
        return true;
    }

    /** Returns false if a hash is in the set already. Zero marks an empty slot, so a hash of 0 is stored as 1. */
    private static boolean addAll(LongBuffer hashes, long[] set) {
        while (hashes.hasRemaining()) {
            long hash = hashes.get();
            hash = hash == 0 ? 1 : hash;
            int slot = (int) hash & (set.length - 1);
            for (; set[slot] != 0; slot = (slot + 1) & (set.length - 1)) {
                if (set[slot] == hash) {
                    return false;
                }
            }
            set[slot] = hash;
        }
        return true;
    }

    private static Tuple2<Integer, byte[]> chunk(int partition, long[] buffer, int size, int[] counts) {
        byte[] bytes = new byte[counts[partition] * Long.BYTES];
        longsOf(bytes).put(buffer, partition * size, counts[partition]);
        counts[partition] = 0;
        return new Tuple2<>(partition, bytes);
    }

    private static LongBuffer longsOf(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
    }
}
