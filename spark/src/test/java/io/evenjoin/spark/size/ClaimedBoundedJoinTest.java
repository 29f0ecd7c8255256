package io.evenjoin.spark.size;

import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;

/** The same cases where tasks claim their units, as by default. On one core, the same units share a file each time. */
@Tag("exhaustive")
class ClaimedBoundedJoinTest extends BoundedJoinTest {
    @BeforeAll
    static void start() {
        start("local[1]", /* claims= */ true);
    }

    /** One core writes a smaller result, and half of that would be refused in advance. */
    @Override
    long tooLittleFor(long bytes) {
        return bytes * 9 / 10;
    }
}
