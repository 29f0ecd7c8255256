package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.SubmitMode;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The kinds of episode. */
public enum Scenario {
    CALM(1),
    /** A minority of the workers, all at once. */
    MINORITY(6),
    /** A minority of the workers, one after another and each in its own way. */
    STAGGERED(3),
    EMPTY_DISK(1),
    /** A worker, or one of three coordinators. */
    RESTORED_DISK(1),
    FULL_DISK(1),
    HUNG_DISK(1),
    /** Most of the workers are slow, so that the fast ones could take more than their share. */
    SLOW_WORKERS(1),
    STANDSTILL(1),
    DRIVER(4),
    COORDINATOR(3),
    MAJORITY(1),
    /** A majority that is back before the job times out. */
    BRIEF_MAJORITY(1),
    /** The moment that a job has committed, every machine loses power, and one of them its disk too. */
    BLACKOUT(1),
    // The rest are asked for by name, so that seeds keep their schedules.
    /** Every client overwrites one folder at the same moment. */
    OVERWRITE_RACE(0),
    /**
     * A worker or two lose some of their peers. It takes nine workers for one's tasks to be left to speculative
     * attempts.
     */
    BROKEN_LINKS(0),
    /** One worker is so slow that its tasks get speculative attempts, and now and then another fails meanwhile. */
    STRAGGLER(0),
    /** A job that needs a second round loses workers that hold copies of their buckets. */
    SECOND_ROUND(0),
    /** A minority that holds every copy of some input is away for a while. */
    HIDDEN_INPUT(0),
    /** The faults come by other means, and are merged into the history afterwards. */
    OUTSIDE(0),
    /** Every client runs an as-of join, and a minority of the workers fails. */
    AS_OF(0),
    /**
     * The first client runs a batch, whose jobs share a join if they can. A minority of the workers fails, or its
     * driver.
     */
    SHARING(0),
    /**
     * Every client runs the same command. The first one's driver is killed, paused or cut off once it has written some
     * rows. It wakes while the next one runs, or after that has committed.
     */
    SECOND_DRIVER(0),
    /** Likewise, but the others begin only as the first one's lease expires, so that they can take its work over. */
    TAKEOVER(0);

    private final int weight;

    Scenario(int weight) {
        this.weight = weight;
    }

    /** A report is Spark's own query, which is promised to outlive the loss of a few workers and no more. */
    List<SubmitMode> modes() {
        if (this == SHARING) {
            return List.of(SubmitMode.BATCH);
        }
        return Stream.concat(Collections.nCopies(3, SubmitMode.FOLDER).stream(), Stream.of(SubmitMode.values()))
                .filter(mode -> mode != SubmitMode.EMBEDDED)
                .filter(mode -> mode != SubmitMode.REPORT
                        || Set.of(MINORITY, STAGGERED, BROKEN_LINKS, STRAGGLER).contains(this))
                .filter(mode -> mode.detailed() || this != SECOND_ROUND)
                .toList();
    }

    /** Each scenario as often as its weight. A run draws from these without replacement, so a short one meets all. */
    public static List<Scenario> weighted() {
        return Stream.of(values())
                .flatMap(scenario -> Collections.nCopies(scenario.weight, scenario).stream())
                .toList();
    }
}
