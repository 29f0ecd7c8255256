package io.evenjoin.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.placement.CappedStage.Activity;
import io.evenjoin.core.placement.StallTimer.Watched;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class StallTimerTest {
    private long nanos;
    private final StallTimer timer = new StallTimer(() -> nanos);

    @Test
    void aStageIsMotionlessOnlyWhileNoRowMovesNoWorkFinishesAndNoWorkerIsAwaited() {
        assertThat(afterASecond(0, Activity.NONE, Watched.SOME_RAN)).hasSeconds(1);
        assertThat(afterASecond(0, Activity.ADMITTED, Watched.SOME_RAN)).hasSeconds(2);
        assertThat(afterASecond(1e-9, Activity.NONE, Watched.SOME_RAN)).isZero();
        assertThat(afterASecond(1e-9, Activity.SUCCEEDED, Watched.SOME_RAN)).isZero();
        assertThat(afterASecond(1e-9, Activity.DECLINED, Watched.NONE)).isZero();
    }

    @Test
    void aPauseOfTheDriverIsNoHang() {
        nanos += Duration.ofDays(1).toNanos();

        assertThat(timer.motionless(0)).isLessThan(Duration.ofMinutes(1));
    }

    private Duration afterASecond(double share, Activity activity, Watched watched) {
        nanos += Duration.ofSeconds(1).toNanos();
        timer.motionless(share);
        timer.look(activity, watched);
        return timer.motionless(share);
    }
}
