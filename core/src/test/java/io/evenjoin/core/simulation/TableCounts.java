package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.profile.KeyCount;
import io.evenjoin.core.profile.Profile;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Two tables as counts: their frequent keys, and as many rows of cold keys as are left. Most follow a script of workloads/. */
record TableCounts(Both<Long> rows, List<KeyCount> keys) {
    private static final int SAMPLES_PER_MAPPER = 24_000;

    static TableCounts of(String workload, Both<Long> rows) {
        TableCounts all = new TableCounts(rows, new ArrayList<>());
        double left = (double) rows.left();
        double right = (double) rows.right();
        double scale = left / 2e7;
        switch (workload) {
            case "nightly" -> {
                all.add(1, left * 0.002 / Math.sqrt(scale), right * 0.002 / Math.sqrt(scale));
                all.add(1, left * 0.03, 20);
                all.add(2, left * 0.01, 2);
                all.add(1, left * 0.01, 0);
                all.add(3, 2, right * 0.0075);
                all.add(1, 0, right * 0.0075);
                all.addFalling(200 * scale, 3, left * 0.01, right * 0.002, 0);
            }
            case "three-percent" -> all.add(1, left * 0.03, right * 0.03);
            case "lopsided" -> all.addFalling(right, 4, left, 0, 1);
            case "mid-keys" -> {
                all.addFalling(40 * scale, 1.25, left * 0.015, right * 0.015, 0);
                all.addFalling(20 * scale, 2, left * 0.3, 0, 3);
                all.addFalling(20 * scale, 2, 0, right * 0.3, 3);
            }
            default -> throw new IllegalArgumentException(workload);
        }
        return all;
    }

    static TableCounts ofEqualKeys(Both<Long> rows, int count, double leftRows, double rightRows) {
        TableCounts all = new TableCounts(rows, new ArrayList<>());
        all.add(count, leftRows, rightRows);
        return all;
    }

    /**
     * Returns the profile that the samplers would make. Each lists only the keys that it sampled twice, so rarer ones
     * are missed or underestimated.
     */
    Profile profile(Both<Integer> mappers) {
        Random random = new Random(1);
        Both<Double> strides = Both.of(side -> (double) rows.on(side) / mappers.on(side) / SAMPLES_PER_MAPPER);
        List<KeyCount> seen = new ArrayList<>();
        for (KeyCount key : keys) {
            Both<Long> estimate = Both.of(side -> {
                double samples = key.rows(side) / strides.on(side);
                double doubles = samples * -Math.expm1(-samples / mappers.on(side)) / 2;
                return (long) (2 * poisson(doubles, random) * strides.on(side));
            });
            if (estimate.left() + estimate.right() > 0) {
                seen.add(new KeyCount(key.hash(), estimate.left(), estimate.right()));
            }
        }
        return new Profile(rows, Both.of(side -> (long) (strides.on(side) * mappers.on(side) / 2)), seen);
    }

    private void add(int count, double leftRows, double rightRows) {
        for (int i = 0; i < count; i++) {
            keys.add(new KeyCount(Key.mix(keys.size() + 1L), (long) leftRows, (long) rightRows));
        }
    }

    /** Adds the heaviest of the keys {@code floor(pow(u, power) * count)}, each with some more rows on both sides. */
    private void addFalling(double count, double power, double leftRows, double rightRows, int partners) {
        for (int key = 0; key < Math.min(count, 20_000); key++) {
            double fraction = Math.pow((key + 1) / count, 1 / power) - Math.pow(key / count, 1 / power);
            add(1, leftRows * fraction + partners, rightRows * fraction + partners);
        }
    }

    private static double poisson(double mean, Random random) {
        if (mean > 30) {
            return Math.rint(mean + Math.sqrt(mean) * random.nextGaussian());
        }
        int count = 0;
        for (double time = random.nextExponential(); time < mean; time += random.nextExponential()) {
            count++;
        }
        return count;
    }
}
