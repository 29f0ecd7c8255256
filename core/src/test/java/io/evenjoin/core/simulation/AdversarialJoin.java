package io.evenjoin.core.simulation;

import static io.evenjoin.core.simulation.Seeds.pick;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;

/**
 * A join whose tables are made to overload a worker. It is a few dozen times smaller than the load bound is promised
 * for, and the smallest task is shrunk with it.
 *
 * @param firstSpeed the speed of the first worker, where the others have 1
 * @param blind whether the profile misses every key, as it misses small ones in a table of billions
 * @param shuffled whether the key sets' rows are mixed, or lie one after another in the files
 */
record AdversarialJoin(
        int workers,
        int coresEach,
        double firstSpeed,
        JoinType type,
        Condition condition,
        boolean blind,
        boolean shuffled,
        List<KeySet> keySets) {
    /** The bound is promised for 100,000 rows of load a worker, which is this many of the smallest tasks. */
    private static final int LEAST_TASKS_PER_WORKER = 25;

    private static final int MAX_KEY_SETS = 5;

    /** The busiest worker's load over the average. */
    record Outcome(double inRows, double inBytes, int rounds) {
        double worst() {
            return Math.max(inRows, inBytes);
        }
    }

    /** Draws a join. It has some ordinary keys, so that there is enough load to distribute. */
    static AdversarialJoin draw(Random random) {
        return new AdversarialJoin(
                pick(random, 3, 4, 8, 8, 16, 32),
                pick(random, 1, 1, 1, 2),
                pick(random, 1.0, 1.0, 1000.0, 0.001),
                pick(random, JoinType.INNER, JoinType.FULL, pick(random, JoinType.values())),
                pick(random, Condition.NONE, Condition.NEAR, Condition.LEFT_IN_WINDOW, pick(random, Condition.usual())),
                random.nextBoolean(),
                random.nextBoolean(),
                List.of(pick(random, KeySet.plain(8000, 1, 1), KeySet.plain(100, 80, 80)), KeySet.draw(random)));
    }

    /** Returns this join with one key set added or replaced. */
    AdversarialJoin mutated(Random random) {
        List<KeySet> changed = new ArrayList<>(keySets);
        if (changed.size() == MAX_KEY_SETS || random.nextBoolean()) {
            changed.remove(random.nextInt(1, changed.size()));
        }
        changed.add(random.nextInt(1, changed.size() + 1), KeySet.draw(random));
        return new AdversarialJoin(workers, coresEach, firstSpeed, type, condition, blind, shuffled, changed);
    }

    Outcome run(Path spills) {
        return run(spills, job -> job);
    }

    /** @param variant makes another kind of join of the same tables */
    Outcome run(Path spills, UnaryOperator<Job> variant) {
        Random random = new Random(1);
        Both<Table> tables = Both.of(side -> Table.evenlySplit(rows(side, random), 2 * workers * coresEach));
        int inputRows = tables.left().rows().size() + tables.right().rows().size();
        int minTaskRows = Math.max(1, 2 * inputRows / workers / LEAST_TASKS_PER_WORKER);
        Tuning tuning = new Tuning(workers * coresEach, 64 << 20, 256, minTaskRows, 64, 4);
        Job job = variant.apply(new Job(type, condition, false, tuning, tables));
        double[] speeds = new double[workers];
        Arrays.fill(speeds, 1);
        speeds[0] = firstSpeed;
        MemoryCluster cluster = new MemoryCluster(job, speeds, random, spills, output -> {});
        Profile profile = job.profile();
        cluster.run(blind ? new Profile(profile.rows(), profile.unseenRows(), List.of()) : profile);
        return new Outcome(cluster.loadRatio(), cluster.byteLoadRatio(), cluster.rounds());
    }

    private List<Row> rows(Side side, Random random) {
        List<Row> rows = new ArrayList<>();
        int keys = 0;
        for (KeySet keySet : keySets) {
            keySet.addTo(rows, side, keys, random);
            keys += keySet.keys();
        }
        if (shuffled) {
            Collections.shuffle(rows, random);
        }
        return rows;
    }
}
