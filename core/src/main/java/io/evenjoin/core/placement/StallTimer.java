package io.evenjoin.core.placement;

import io.evenjoin.core.placement.CappedStage.Activity;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/** Measures for how long a stage has <i>stalled</i>: since its last task finished, all its attempts have been declined. */
public final class StallTimer {
    /** How often a stage should be looked at. */
    public static final Duration POLL = Duration.ofMillis(200);

    private static final Duration YIELD_AFTER = Duration.ofMillis(400);

    /** A stage that is offered no core for longer is waiting its turn, as any job does, and the rest of that time is no stall. */
    private static final Duration LONGEST_GAP = Duration.ofSeconds(5);

    /** An attempt that hangs looks like a slow one, and the stage never stalls. After this time the others go on. */
    private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(20);

    private final LongSupplier nanoClock;
    private long admittedNanos;
    private long watchedNanos;
    private Duration motionless = Duration.ZERO;
    private double lastShare;
    private OptionalLong declinedNanos = OptionalLong.empty();
    private Duration stalled = Duration.ZERO;
    private Duration sinceSubmission = Duration.ZERO;

    /** What became of the attempts that were running at the last look, all of which have ended. */
    public enum Watched {
        NONE,
        ALL_DECLINED,
        SOME_RAN
    }

    public StallTimer(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        admittedNanos = nanoClock.getAsLong();
        watchedNanos = admittedNanos;
    }

    /** Takes note of the attempts since the last look, and returns whether the stall has grown. */
    public boolean look(Activity activity, Watched watched) {
        long now = nanoClock.getAsLong();
        if (activity.succeeded() > 0) {
            stalled = Duration.ZERO;
            motionless = Duration.ZERO;
        }
        if (activity.succeeded() > 0 || activity.admitted() > 0 || watched == Watched.SOME_RAN) {
            admittedNanos = now;
            declinedNanos = OptionalLong.empty();
            sinceSubmission = Duration.ZERO;
            return false;
        }
        // An attempt that is declined may be too short to be seen running.
        if (activity.declined() == 0 && watched == Watched.NONE) {
            return false;
        }
        Duration gap = Duration.ofNanos(now - declinedNanos.orElse(now - POLL.toNanos()));
        gap = Collections.min(List.of(gap, LONGEST_GAP));
        declinedNanos = OptionalLong.of(now);
        motionless = Duration.ZERO;
        stalled = stalled.plus(gap);
        sinceSubmission = sinceSubmission.plus(gap);
        return true;
    }

    public Duration stalled() {
        return stalled;
    }

    /**
     * Returns for how long no work has finished and no row has moved. A stall does not count, since it has limits of its own.
     *
     * @param share how much of the stage is done
     */
    public Duration motionless(double share) {
        long now = nanoClock.getAsLong();
        // After a longer gap, it may have been the driver that paused.
        motionless = share == lastShare
                ? motionless.plusNanos(Math.min(now - watchedNanos, LONGEST_GAP.toNanos()))
                : Duration.ZERO;
        lastShare = share;
        watchedNanos = now;
        return motionless;
    }

    public void noteSubmission() {
        sinceSubmission = Duration.ZERO;
    }

    /** Whether this submission of the stage has stalled for long enough to give up its cores. */
    public boolean shouldYield() {
        return sinceSubmission.compareTo(YIELD_AFTER) >= 0;
    }

    /** Whether the running attempts have lasted so long that they may hang. If so, that time begins anew. */
    public boolean takeHang() {
        long now = nanoClock.getAsLong();
        boolean hangs = now - admittedNanos > LONGEST_ATTEMPT.toNanos();
        if (hangs) {
            admittedNanos = now;
        }
        return hangs;
    }
}
