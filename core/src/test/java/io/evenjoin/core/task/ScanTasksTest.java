package io.evenjoin.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.spec.HostShuffle;
import io.evenjoin.core.spec.JoinType;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.core.stream.StreamPlan;
import org.junit.jupiter.api.Test;

class ScanTasksTest {
    private static final Tuning TUNING =
            new Tuning(8, 512 << 20, 4096, 1000, 64, 16).with(HostShuffle.of(HostShuffle.Mode.AUTO, 1, 8));
    private static final Volume WIDE_LOG = new Volume(1e8, 5e10);

    @Test
    void onlyAMuchLargerSideIsSampledInLargerTasks() {
        assertThat(ScanTasks.count(WIDE_LOG, 2, TUNING)).isEqualTo(192);
        assertThat(sampleTasksBeside(new Volume(1e6, 5e8))).isEqualTo(16);
        assertThat(sampleTasksBeside(new Volume(5e7, 5e8))).isEqualTo(192);
        assertThat(sampleTasksBeside(new Volume(1e6, 2e10))).isEqualTo(192);
    }

    @Test
    void onlyAStreamedSideThatLosesMostRowsHasLargerTasks() {
        assertThat(streamedTasks(JoinType.INNER, 0.01)).isEqualTo(48);
        assertThat(streamedTasks(JoinType.INNER, 0.5)).isEqualTo(192);
        assertThat(streamedTasks(JoinType.LEFT, 0.01)).isEqualTo(192);
    }

    @Test
    void aStreamedSideWithFewTasksKeepsThem() {
        assertThat(plan(0.01).scannedPerRouted(JoinType.INNER, 3)).isEqualTo(1);
    }

    private static StreamPlan plan(double matchedShare) {
        return new StreamPlan(Side.RIGHT, 1, 0, Volume.NONE, new long[0], matchedShare);
    }

    private static int sampleTasksBeside(Volume other) {
        return ScanTasks.count(WIDE_LOG, 2, ScanTasks.forSample(WIDE_LOG, other, TUNING));
    }

    private static int streamedTasks(JoinType type, double matchedShare) {
        int ratio = plan(matchedShare).scannedPerRouted(type, 192 / TUNING.cores());
        return ScanTasks.count(WIDE_LOG, 2, TUNING.withScannedPerRouted(ratio));
    }
}
