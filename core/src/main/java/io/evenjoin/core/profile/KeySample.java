package io.evenjoin.core.profile;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyIndex;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The key hashes that one task has sampled, to be counted together with those of all other tasks.
 *
 * <p>A task's own {@link KeySampler#profile profile} lists only the keys that it has sampled twice. That misses a key
 * of 20,000 x 20,000 rows of which each task has 50, although its product is larger than many a whole join.
 *
 * <pre>
 *   task 0   a c e b  --+--> part 0:  a c | a | a c   too few
 *   task 1   d a f b  --+
 *   task 2   b c a b  --+--> part 1:  b | b | b b     b is frequent
 * </pre>
 *
 * @param rows how many the task has; zero in all its parts but the first, so that they are counted once
 * @param band likewise only in the first part
 * @param lowKeys likewise
 */
public record KeySample(int task, Side side, long rows, long rowsPerHash, long[] hashes, BandRows band, LowKeys lowKeys)
        implements Serializable {
    /** The fewest samples of a key that is listed. Fewer are mostly chance. */
    private static final int MIN_SAMPLES = 4;

    private static final int MAX_KEYS = 4096;

    /** Extrapolates the sample of some of a task's rows to this many. */
    public KeySample scaledTo(long allRows) {
        return new KeySample(
                task,
                side,
                allRows,
                Math.round((double) rowsPerHash * allRows / Math.max(1, rows)),
                hashes,
                band,
                lowKeys);
    }

    /** Divides the sample by hash. */
    public List<KeySample> split(int parts) {
        List<LongStream.Builder> byPart =
                Stream.generate(LongStream::builder).limit(parts).toList();
        for (long hash : hashes) {
            byPart.get(Key.reduce(hash, parts)).add(hash);
        }
        return IntStream.range(0, parts)
                .mapToObj(part -> new KeySample(
                        task,
                        side,
                        part == 0 ? rows : 0,
                        rowsPerHash,
                        byPart.get(part).build().toArray(),
                        part == 0 ? band : BandRows.NONE,
                        part == 0 ? lowKeys : LowKeys.NONE))
                .toList();
    }

    /**
     * Returns the profile of one part of all tasks' samples, whatever their order. It lists the keys with the largest
     * products, and at most so many.
     */
    public static Profile count(List<KeySample> samples, int mostKeys) {
        long[] frequent = frequentHashes(samples);
        KeyIndex index = new KeyIndex(frequent);
        Both<long[]> rows = Both.of(side -> new long[frequent.length]);
        for (KeySample sample : samples) {
            for (long hash : sample.hashes) {
                int key = index.indexOf(hash);
                if (key != KeyIndex.ABSENT) {
                    rows.on(sample.side)[key] += sample.rowsPerHash;
                }
            }
        }
        double gap = samples.stream().mapToLong(KeySample::rowsPerHash).max().orElse(1);
        List<KeyCount> keys = IntStream.range(0, frequent.length)
                .mapToObj(key -> new KeyCount(frequent[key], rows.left()[key], rows.right()[key]))
                .sorted(Comparator.comparingDouble(key -> -(key.leftRows() + gap) * (key.rightRows() + gap)))
                .limit(Math.min(MAX_KEYS, mostKeys))
                .toList();
        return new Profile(
                Both.of(side ->
                        tasksOf(side, samples).mapToLong(KeySample::rows).sum()),
                Both.of(side -> tasksOf(side, samples)
                        .mapToLong(KeySample::rowsPerHash)
                        .max()
                        .orElse(0)),
                keys,
                Both.of(side -> BandRows.concat(
                        tasksOf(side, samples).map(KeySample::band).toList())),
                Both.of(side -> LowKeys.merge(
                        tasksOf(side, samples).map(KeySample::lowKeys).toList())));
    }

    private static Stream<KeySample> tasksOf(Side side, List<KeySample> samples) {
        return samples.stream().filter(sample -> sample.side == side && sample.rows > 0);
    }

    private static long[] frequentHashes(List<KeySample> samples) {
        long[] all = samples.stream()
                .flatMapToLong(sample -> Arrays.stream(sample.hashes))
                .sorted()
                .toArray();
        return IntStream.rangeClosed(0, all.length - MIN_SAMPLES)
                .filter(at -> all[at] == all[at + MIN_SAMPLES - 1] && (at == 0 || all[at - 1] != all[at]))
                .mapToLong(at -> all[at])
                .toArray();
    }
}
