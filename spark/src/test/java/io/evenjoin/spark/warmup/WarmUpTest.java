package io.evenjoin.spark.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class WarmUpTest {
    /** In a job, a failure of the warm-up would go unnoticed and only cost time. */
    @Test
    void runsToTheEndOnEachKindOfKey() throws IOException {
        assertThat(WarmUp.run(SyntheticTable.KEYS.size())).isGreaterThan(10L * SyntheticTable.ROWS);
    }

    @Test
    void theStreamedJoinsRunToTheEnd() {
        assertThat(StreamedWarmUp.run()).isGreaterThan(SyntheticTable.ROWS);
    }
}
