package io.evenjoin.core.simulation;

import java.util.Random;

/** How the rows of one side lie in time. */
enum Times {
    EVEN,
    /** A third of the rows share one instant. */
    BURST,
    /** Intervals of any length, some ending before they begin. */
    RAGGED,
    /** Some at either end of all time. */
    EXTREME;

    long draw(Random random) {
        long even = random.nextInt(-500, 500);
        return switch (this) {
            case EVEN, RAGGED -> even;
            case BURST -> Seeds.pick(random, 7L, even, even);
            case EXTREME -> Seeds.pick(random, Long.MIN_VALUE, Long.MAX_VALUE, even, even, even, even);
        };
    }

    long end(long time, Random random) {
        long length = this == RAGGED ? (long) Math.pow(500, random.nextDouble()) - 3 : 3;
        return time == Long.MAX_VALUE ? time : time + length;
    }
}
