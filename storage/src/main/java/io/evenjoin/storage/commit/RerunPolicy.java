package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.RowComparison.Overlap;
import io.evenjoin.storage.commit.Statement.Digest;
import io.evenjoin.storage.commit.Statement.Reads;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Decides what a run does about an interrupted run of the same statement. It may be the rerun, which must not add the
 * rows again, or the next load, which must add its own. Nothing says which, so it does only what is right for both:
 *
 * <pre>
 *   the plan shows that it would give the same rows                  COMPLETE, without a join
 *   otherwise an append joins, and compares the rows:
 *     the same rows, or on the same inputs some of them              COMPLETE
 *     all that have not arrived, if it is that run's statement
 *     and reads the folder                                           COMPLETE
 *     only rows of the interrupted run that have not arrived         LEAVE
 *   anything else                                                    AMBIGUOUS: the user chooses
 * </pre>
 *
 * <p>Other rows prove no new load. Any column may hold the id or the time of a run, and any change of the inputs, the
 * constants or the clock may have given it another value. So a statement with other constants counts as the same, though it
 * never completes the interrupted run unasked. Nor does a run whose rows record another time, however soon it follows.
 *
 * @param appends whether this run only adds rows
 * @param isOtherLine gets an interrupted run's {@link Digest#text}, and says whether it is another line of this run's batch
 * @param mayRead gets some partition folders, and says whether this run's rows may come from one of them
 * @param scansFolder whether its query reads the folder. Its rows then rest on the interrupted run's, and cannot replace them.
 */
public record RerunPolicy(
        Choice choice,
        RowComparison comparison,
        boolean appends,
        Predicate<String> isOtherLine,
        Predicate<List<String>> mayRead,
        BooleanSupplier scansFolder) {
    public static final String SETTING = "spark.evenjoin.ambiguousRerun";

    /** For a write that has no digest, or whose rows cannot be compared. */
    static final RerunPolicy BY_PLAN =
            new RerunPolicy(Choice.FAIL, (files, inputs, constants) -> RowComparison.UNKNOWN);

    RerunPolicy(Choice choice, RowComparison comparison) {
        this(choice, comparison, true, text -> false, folders -> true);
    }

    RerunPolicy(
            Choice choice,
            RowComparison comparison,
            boolean appends,
            Predicate<String> isOtherLine,
            Predicate<List<String>> mayRead) {
        this(choice, comparison, appends, isOtherLine, mayRead, () -> false);
    }

    /** The values of {@link #SETTING}. */
    public enum Choice {
        FAIL,
        COMPLETE,
        REPLACE,
        KEEP
    }

    /** What to do with the interrupted run. With all but the first, this run then commits its own rows. */
    enum Action {
        /** Make its remaining moves, in place of this run. */
        COMPLETE,
        /** Delete the files that have arrived. */
        REPLACE,
        /** Keep those, and delete its record. */
        KEEP,
        /** Keep the record too, for its rerun. */
        LEAVE,
        AMBIGUOUS
    }

    /**
     * What is known of an interrupted run. The first three are those of its {@link Digest}.
     *
     * @param list the file that lists its files
     * @param canComplete whether all of those are still there, staged or in place
     * @param canReplace whether it has only added files
     */
    record Interrupted(
            String text,
            String form,
            String inputs,
            Instant at,
            String list,
            boolean canComplete,
            boolean canReplace) {}

    /**
     * Whether this run may repeat an interrupted one although their digests differ. A new column or another version of
     * Spark changes a plan, so only another run id or line of a batch proves another statement. An overwrite that has a
     * plan is harmless unless it reads what the other has replaced.
     */
    boolean cannotTellFrom(Digest own, String shape, String text, List<String> replaced) {
        return appends == replaced.isEmpty()
                && !text.isEmpty()
                && !isOtherLine.test(text)
                && (appends
                        || !Digest.describesAPlan(own.shape())
                        || !Digest.describesAPlan(shape)
                        || mayRead.test(replaced));
    }

    /** Decides without a join, from the two runs' digests. */
    Action byPlan(Digest own, Interrupted run) {
        boolean sameRows = own.text().equals(run.text()) && own.reads().compareTo(Reads.CHANCE) <= 0;
        if (sameRows && run.canComplete()) {
            return Action.COMPLETE;
        }
        return sameRows && mayReplace(run) ? Action.REPLACE : Action.AMBIGUOUS;
    }

    /**
     * Decides about an overwrite that could be completed, but has got another writer's file in a partition that it had
     * replaced. Completing it keeps that file, which this run was asked to replace. Running again applies the change twice
     * if the rows come from those partitions.
     */
    Action overLaterFile(String file, List<String> replaced, Digest own, Interrupted run, Object out) {
        if (choice == Choice.COMPLETE) {
            return Action.COMPLETE;
        }
        // A glob may have matched files there that are gone now. A batch's line records no inputs.
        boolean sameFiles = Digest.describesAPlan(own.shape()) && own.inputs().equals(run.inputs());
        if (sameFiles && !mayRead.test(replaced)) {
            return Action.LEAVE;
        }
        if (choice == Choice.KEEP) {
            return Action.KEEP;
        }
        throw new EvenJoinException(
                ErrorCode.AMBIGUOUS_RERUN,
                ("An overwrite like this one was interrupted at %s, and %s in %s was added to a partition that it had replaced. "
                                + "Its rows may come from that partition, so a second run could apply its change twice. This run has written nothing.")
                        .formatted(run.at(), file, out),
                "Run it once with " + SETTING
                        + " set to complete, to finish that run and keep the added rows as they are; "
                        + "or to keep, to run this one on the folder as it is now and replace them.");
    }

    /**
     * Decides about an append of which a file is neither staged nor in place. A compaction removes files and keeps their
     * rows, so only the user knows whether those are gone.
     */
    Action overLostFile(String file, Interrupted run, Object out) {
        return switch (choice == Choice.REPLACE && !mayReplace(run) ? Choice.FAIL : choice) {
            case COMPLETE -> Action.COMPLETE;
            case REPLACE -> Action.REPLACE;
            case KEEP -> Action.KEEP;
            case FAIL ->
                throw new EvenJoinException(
                        ErrorCode.AMBIGUOUS_RERUN,
                        ("An append like this one was interrupted at %s, and its file %s in %s has since been removed, so its rows "
                                        + "may or may not be there. %s lists its files. This run has written nothing.")
                                .formatted(run.at(), file, out, run.list()),
                        "If this is its rerun, run it once with " + SETTING
                                + " set to complete, if those rows are still there, as after a compaction; or to "
                                + (mayReplace(run) ? "replace" : "keep")
                                + ", if they were deleted. If it is a new load, set that to keep.");
        };
    }

    /** Decides by comparing the rows that this run has staged with those of the interrupted one. */
    Action byRows(Digest own, Interrupted run, RowComparison.Files files, Object out) {
        // A source without versions may hold anything, such as the same rows with a newer time.
        boolean versioned = own.reads() != Reads.UNVERSIONED;
        boolean sameInputs = versioned && own.inputs().equals(run.inputs());
        boolean sameConstants = own.form().equals(run.form());
        Overlap overlap = comparison.compare(files, sameInputs, sameConstants);
        boolean mayComplete = sameConstants && run.canComplete() && !overlap.mended();
        if (mayComplete && !overlap.ownHasMore() && (sameInputs || !overlap.interruptedHasMore())) {
            return Action.COMPLETE;
        }
        if (mayComplete && !overlap.ownHasMore() && scansFolder.getAsBoolean()) {
            // It appends what the folder lacks, so the rows that have arrived have changed its input.
            return overlap.repeatsArrived() || overlap.lacksPending() ? Action.AMBIGUOUS : Action.COMPLETE;
        }
        boolean mayRepeat = overlap.ownHasMore()
                || overlap.repeatsArrived()
                || !versioned
                || (overlap.mended() && overlap.repeatsPending());
        if (mayRepeat && overlap.mended() && choice != Choice.KEEP) {
            // To complete or replace that run would add the mended rows a second time.
            throw new EvenJoinException(
                    ErrorCode.AMBIGUOUS_RERUN,
                    ("An append was interrupted at %s, and later writes have added rows like those that it had left. %s in %s "
                                    + "lists its files. This run could be its rerun or a new load. It has written nothing.")
                            .formatted(run.at(), run.list(), out),
                    "If this is a new load, run it once with " + SETTING + " set to keep, or delete that list. "
                            + "If it is the rerun, append only the rows that the folder lacks.");
        }
        // A line of a batch, or a statement under a run id, is known to be the rerun, and so is no repair.
        return mayRepeat || !Digest.describesAPlan(own.shape()) ? Action.AMBIGUOUS : Action.LEAVE;
    }

    private boolean mayReplace(Interrupted run) {
        return run.canReplace() && !scansFolder.getAsBoolean();
    }

    /** Replaces {@link Action#AMBIGUOUS} by the user's choice, or throws. */
    Action settle(Action action, Interrupted run, Object out) {
        if (action != Action.AMBIGUOUS) {
            return action;
        }
        if (choice == Choice.KEEP) {
            return Action.KEEP;
        }
        if (choice == Choice.COMPLETE && run.canComplete()) {
            return Action.COMPLETE;
        }
        if (choice == Choice.REPLACE && mayReplace(run)) {
            return Action.REPLACE;
        }
        throw new EvenJoinException(
                ErrorCode.AMBIGUOUS_RERUN,
                ("A write like this one was interrupted at %s, and may have left only some of the files that %s in %s "
                                + "lists. This run may give other rows, so it could be its rerun or a new load. It has written nothing.")
                        .formatted(run.at(), run.list(), out),
                "Repeat that write as it was, and in a batch with its checkpoint. Or run this one once with " + SETTING
                        + " set to "
                        + (run.canComplete()
                                ? "complete, to finish that run in place of this one (a new load must then run again); or to "
                                : "")
                        + (mayReplace(run) ? "replace, to delete that run's rows and add this one's; or to " : "")
                        + "keep, to leave that run's rows as they are and go on.");
    }
}
