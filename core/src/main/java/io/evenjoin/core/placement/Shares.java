package io.evenjoin.core.placement;

import io.evenjoin.core.placement.LoadCap.Share;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What the {@link LoadCap} measures each worker against: the plain average, or its share by available time.
 *
 * <pre>
 *   a majority has been there throughout         the plain average
 *   if not, but workers of equal speed would     the plain average, or the share by time if that is less
 *     still end under twice the average
 *   otherwise, only idling could keep that       the share by time
 * </pre>
 *
 * A share by time is known only when the job ends. It is forecast for the end of the stage, as if those who are there now
 * stayed and no others came.
 */
final class Shares {
    private static final double PROMISED = 2;

    private final Attendance attendance;
    private final Forecast ofStage;
    private final Forecast ofJobByWork;
    private final Forecast ofJobByTime;
    private final boolean keepsPlainBound;

    /**
     * @param workers how many the plain average is taken over
     * @param isSteady whether a majority of them has been there throughout
     */
    record Attendance(int workers, Set<Worker> there, Map<Worker, Duration> times, boolean isSteady) {}

    /**
     * Each of these is a fraction of the planned load.
     *
     * @param ofStage how much of the stage is done
     * @param ofJob how much of the job is done, up to the end of this stage
     * @param ofAbsent how much of the job counts for workers that are no longer there
     */
    record Progress(double ofStage, double ofJob, double ofAbsent) {}

    /** @param beforeStage the available times when the stage began */
    Shares(Attendance attendance, Map<Worker, Duration> beforeStage, Progress done) {
        this.attendance = attendance;
        Map<Worker, Duration> inStage = new HashMap<>(attendance.times());
        inStage.replaceAll((worker, time) -> time.minus(beforeStage.getOrDefault(worker, Duration.ZERO)));
        inStage.values().removeIf(Duration::isNegative);
        ofStage = new Forecast(inStage, done.ofStage());
        ofJobByWork = new Forecast(attendance.times(), done.ofJob());
        // The rows of one stage may take a hundred times as long as those of another, so only its own pace tells its
        // end.
        double past = ofJobByWork.allNanos * done.ofStage();
        double toCome = ofStage.allNanos * (1 - done.ofStage());
        ofJobByTime = past > 0 ? new Forecast(attendance.times(), past / (past + toCome)) : ofJobByWork;
        keepsPlainBound = attendance.isSteady()
                || ((1 - done.ofAbsent()) * attendance.workers()
                                < PROMISED * attendance.there().size()
                        && attendance.times().keySet().stream().allMatch(each -> ofJobByWork.of(each) < PROMISED));
    }

    Share of(Worker worker) {
        if (!keepsPlainBound) {
            return new Share(ofStage.of(worker), ofJobByTime.of(worker));
        }
        return attendance.isSteady() ? Share.EVEN : new Share(1, Math.min(1, ofJobByWork.of(worker)));
    }

    /** Whether the plain average comes first, when no worker has room for a task. */
    boolean keepsPlainBound() {
        return keepsPlainBound;
    }

    /** How far above the plain average a worker ends just because it is there for longer than the others. */
    double lead(Worker worker) {
        return keepsPlainBound ? Math.max(0, Math.max(ofStage.of(worker), ofJobByWork.of(worker)) - 1) : 0;
    }

    /** Divides what is done by the times so far, and the rest equally among the workers that are there. */
    private final class Forecast {
        private final Map<Worker, Duration> times;
        private final double allNanos;
        private final double done;

        Forecast(Map<Worker, Duration> times, double done) {
            this.times = times;
            allNanos = times.values().stream().mapToDouble(Duration::toNanos).sum();
            this.done = allNanos > 0 ? done : 0;
        }

        /** Returns a multiple of the plain average. A worker of which nothing is known has just come. */
        double of(Worker worker) {
            Set<Worker> there = attendance.there();
            boolean isThere = there.contains(worker) || !attendance.times().containsKey(worker);
            double soFar = (double) times.getOrDefault(worker, Duration.ZERO).toNanos() / Math.max(1, allNanos);
            return attendance.workers() * (done * soFar + (isThere ? (1 - done) / Math.max(1, there.size()) : 0));
        }
    }
}
