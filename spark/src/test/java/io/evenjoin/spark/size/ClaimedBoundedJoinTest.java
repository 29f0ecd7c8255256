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

    /**
     * Timing decides which units share a file, so a second result may be a little larger than the first. The disk therefore
     * reports exactly the first one's size as free, but takes the whole result. The small disk is several times too small.
     */
    @Test
    @Override
    void aResultThatFillsTheDiskIsRefusedWithItsKeys() {
        String sql = JOIN.formatted("xxhash64(id)", 2000) + " AND l.v + 1 <> r.v";
        long bytes = write(sql, ResultLimit.ofFreeSpace(Long.MAX_VALUE), Long.MAX_VALUE, Long.MAX_VALUE);
        assertThat(write(sql, ResultLimit.ofFreeSpace(bytes), bytes, Long.MAX_VALUE))
                .isPositive();

        assertThatThrownBy(() -> write(sql, ResultLimit.ofFreeSpace(Long.MAX_VALUE), 10_000, 10_000))
                .hasMessageContainingAll("RESULT_TOO_LARGE", "filled the disk", "'-1'", "--never-match -1");
    }

    /** It is not a test here, since no run gives the next one's size. */
    @Override
    void aResultOfTwiceTheFreeSpaceIsRefusedBeforeItFillsTheDisk() {}
}
