package io.evenjoin.spark.size;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.size.ResultLimit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The same cases where tasks claim their units, as by default. */
@Tag("exhaustive")
class ClaimedBoundedJoinTest extends BoundedJoinTest {
    @BeforeAll
    static void start() {
        start(/* claims= */ true);
    }

    /** Timing decides which units share a file, so no run gives the next one's size. It is several times this disk's. */
    @Test
    @Override
    void aResultThatFillsTheDiskIsRefusedWithItsKeys() {
        String sql = JOIN.formatted("xxhash64(id)", 2000) + " AND l.v + 1 <> r.v";
        long ample = 10 * write(sql, ResultLimit.ofFreeSpace(Long.MAX_VALUE), Long.MAX_VALUE, Long.MAX_VALUE);
        assertThat(write(sql, ResultLimit.ofFreeSpace(ample), ample, ample)).isPositive();

        assertThatThrownBy(() -> write(sql, ResultLimit.ofFreeSpace(Long.MAX_VALUE), 10_000, 10_000))
                .hasMessageContainingAll("RESULT_TOO_LARGE", "filled the disk", "'-1'", "--never-match -1");
    }
}
