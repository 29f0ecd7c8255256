package io.evenjoin.spark.run;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.plan.Backups;
import io.evenjoin.core.plan.Demand;
import io.evenjoin.core.round.Loads;
import io.evenjoin.spark.lookout.Reachability;
import io.evenjoin.spark.run.Roster.Change;
import java.time.Duration;
import java.util.List;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.SparkContext;

/**
 * Runs stages under our placement.
 *
 * <pre>
 *   place the unfinished tasks --> submit --> watch --> done
 *     ^                                         |  the last few are late, or their workers cut off: back them up
 *     +---------------- cancel <----------------+  a worker is lost, many come or go, or a task lacks a machine
 * </pre>
 */
final class Supervisor {
    private static final Duration POLL = Duration.ofMillis(200);

    /** Workers seldom go all at the same moment. If each cancelled a submission, no task would get to finish. */
    private static final Duration LEAST_RUN_PER_WORKER = Duration.ofMillis(15);

    private final MapOutputTrackerMaster tracker;
    private final Roster roster;
    private final Loads loads;
    private final Timeline timeline;
    private final Duration patienceWithInput;

    Supervisor(SparkContext spark, Roster roster, Loads loads, Timeline timeline, Duration patienceWithInput) {
        this.tracker = (MapOutputTrackerMaster) spark.env().mapOutputTracker();
        this.roster = roster;
        this.loads = loads;
        this.timeline = timeline;
        this.patienceWithInput = patienceWithInput;
    }

    /** The one value of each partition. */
    <T> List<T> collect(String name, MappedRdd<?, T> tasks, List<Demand> demands) {
        CollectingStage<T> stage = new CollectingStage<>(tasks, demands.size());
        run(name, stage, demands);
        return stage.results();
    }

    void run(String name, Stage stage, List<Demand> demands) {
        Placer placer = new Placer(demands, stage::unfinished, roster, loads);
        stage.tasks().placeBy(placer);
        timeline.begin(name, demands);
        Setbacks setbacks = new Setbacks(name, demands.size(), roster.usable().size(), patienceWithInput);
        int welcomed = 0;
        for (Change change = Change.NONE; !demands.isEmpty(); ) {
            roster.refresh();
            welcomed = change == Change.GROWTH ? roster.usable().size() : welcomed;
            Reachability.lost().forEach(tracker::removeOutputsOnExecutor);
            Backups backups = placer.placeAnew();
            try (Submission submission = new Submission(stage)) {
                change = watch(stage, submission, backups, welcomed);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new EvenJoinException(ErrorCode.INTERRUPTED, "The join was interrupted.", "Run it again.", e);
            } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
                if (setbacks.outlives(failure, stage.unfinished().size())) {
                    continue;
                }
                throw failure;
            }
            if (change == Change.NONE) {
                break;
            }
            if (change == Change.LOSS) {
                setbacks.noteLoss(stage.unfinished().size());
            }
        }
        timeline.end();
    }

    /** Returns when the stage is done, or with the change for which its tasks must be placed anew. */
    private Change watch(Stage stage, Submission submission, Backups backups, int welcomed)
            throws InterruptedException {
        while (!submission.await(POLL)) {
            List<Integer> unfinished = stage.unfinished();
            timeline.advance(unfinished);
            Change change = roster.change(welcomed);
            if (change != Change.NONE
                    && submission
                                    .elapsed()
                                    .compareTo(LEAST_RUN_PER_WORKER.multipliedBy(
                                            roster.usable().size()))
                            >= 0) {
                return change;
            }
            if (stage.allowsBackups()) {
                submission.backUp(backups.due(submission.elapsed(), unfinished, roster.idle(), roster.sound()));
            }
        }
        return Change.NONE;
    }
}
