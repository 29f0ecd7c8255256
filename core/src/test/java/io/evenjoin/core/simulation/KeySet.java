package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Seeds.pick;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Some keys with the same sizes and distributions. An adversarial pair of tables is a few of these.
 *
 * @param aimed whether the keys were chosen, knowing the seed, to share one bucket
 * @param burst the part of each key's rows that all have the same time
 * @param crowd the part that all have the same place
 */
record KeySet(int keys, Both<Rows> sides, boolean aimed, double burst, double crowd) {
    private static final int SPAN = 1 << 20;
    private static final int MAX_KEYS = 40_000;
    private static final int MAX_BUCKETS = 1024;

    /** Keys that share a bucket: enough that no two key sets of a join have one in common. */
    private static final long[] AIMED_KEYS = LongStream.iterate(1, run -> run + 1)
            .flatMap(KeySet::aimedKeysOf)
            .limit(MAX_KEYS)
            .toArray();

    /** One side of each key: so many rows, of which the first part is wider by so many bytes. */
    record Rows(int count, double widePart, int width) {
        double bytes() {
            return Math.ceil(count * widePart) * width;
        }
    }

    /** Returns keys with narrow rows, whose times and places are uniform. */
    static KeySet plain(int keys, int leftRows, int rightRows) {
        return new KeySet(keys, new Both<>(new Rows(leftRows, 0, 0), new Rows(rightRows, 0, 0)), false, 0, 0);
    }

    /** Draws anything from a few giant keys to many single rows, small enough for a quick test. */
    static KeySet draw(Random random) {
        while (true) {
            int rows = logUniform(random, 8000);
            Both<Integer> counts = new Both<>(rows, pick(random, rows, rows, logUniform(random, rows), 1, 0));
            boolean mirrored = random.nextBoolean();
            KeySet keySet = new KeySet(
                    logUniform(random, 8000),
                    Both.of(side -> new Rows(
                            counts.on(mirrored ? side.other() : side),
                            pick(random, 0.0, 0.0, 0.0, 1e-9, 0.02, 1.0),
                            logUniform(random, 20_000))),
                    random.nextInt(3) == 0,
                    pick(random, 0.0, 0.0, 0.05, 0.3, 1.0),
                    pick(random, 0.0, 0.0, 0.05, 0.3, 1.0));
            if (keySet.isSmall()) {
                return keySet;
            }
        }
    }

    /** @param firstKey how many keys the earlier key sets have */
    void addTo(List<Row> table, Side side, int firstKey, Random random) {
        Rows rows = sides.on(side);
        for (int key = firstKey; key < firstKey + keys; key++) {
            for (int row = 0; row < rows.count(); row++) {
                double part = (double) row / rows.count();
                long time = part < burst ? SPAN / 2 : random.nextInt(SPAN);
                long place = part < crowd ? SPAN / 2 : random.nextInt(SPAN);
                int width = part < rows.widePart() ? rows.width() : 0;
                table.add(new Row(
                        aimed ? AIMED_KEYS[key % MAX_KEYS] : key, 0, table.size(), time, time + 100, place, width));
            }
        }
    }

    private static LongStream aimedKeysOf(long run) {
        long[] keys = LongStream.range(0, 1 << 16)
                .map(key -> (run << 20 | key) * Row.KEYS_WITH_EMPTY_TEXT)
                .toArray();
        long[] hashes = Row.hashesOf(keys);
        return IntStream.range(0, keys.length)
                .filter(key -> Key.reduce(hashes[key], MAX_BUCKETS) == 0)
                .mapToLong(key -> keys[key]);
    }

    private boolean isSmall() {
        return keys * (sides.left().count() + sides.right().count()) <= 20_000
                && (double) keys * sides.left().count() * sides.right().count() <= 3e6
                && keys * (sides.left().bytes() + sides.right().bytes()) <= 8e6;
    }

    private static int logUniform(Random random, int most) {
        return (int) Math.round(Math.pow(most, random.nextDouble()));
    }
}
