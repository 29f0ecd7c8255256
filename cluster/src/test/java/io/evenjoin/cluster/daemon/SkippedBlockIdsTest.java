package io.evenjoin.cluster.daemon;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SkippedBlockIdsTest {
    @TempDir
    private Path folder;

    @Test
    void laterRunsRememberWhatAnEarlierOneSkippedAndUsed() throws IOException {
        long last = startAfter(1000).last();

        SkippedBlockIds later = startAfter(last + 2);

        assertThat(new Long[] {1001L, last, last + 3}).allMatch(later::contains);
        assertThat(new Long[] {1000L, last + 1, last + 2, later.last() + 1}).noneMatch(later::contains);
    }

    /** As when an earlier version, which skips nothing, has run in between. */
    @Test
    void aSkipThatNoBlockFollowedIsForgotten() throws IOException {
        startAfter(1000);

        assertThat(startAfter(1005).contains(1003)).isFalse();
    }

    @Test
    void eachStartGoesFarBeyondTheLastEvenIfNoBlockWasLogged() throws IOException {
        long last = 1000;
        for (int start = 0; start < 20; start++) {
            long next = startAfter(1000).last();
            assertThat(next).isGreaterThan(last + Integer.MAX_VALUE);
            last = next;
        }
    }

    private SkippedBlockIds startAfter(long lastUsed) throws IOException {
        return SkippedBlockIds.skipAfter(lastUsed, folder.resolve("skipped"));
    }
}
