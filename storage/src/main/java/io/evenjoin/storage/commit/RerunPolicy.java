package io.evenjoin.storage.commit;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.time.Instant;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * What a write does about an interrupted commit in its folder. It may be that one's rerun, which must not make the change
 * twice, or the next load, which must make its own. Nothing is guessed:
 *
 * <pre>
 *   the two writes have                                  this one
 *   the same {@link Statement.Digest}                    completes the other, or as a repeatable overwrite runs again
 *   different run ids, or are two lines of one batch     leaves the other for its rerun
 *   anything else, if both append or both overwrite      stops, until the user has made a {@link Choice}
 * </pre>
 *
 * @param isOfAnotherWrite gets an interrupted commit's text, and says whether it is known to name another write
 * @param mayRead gets some partition folders, and says whether this run's rows may come from one of them
 * @param scansFolder whether its query reads the folder. Its rows then rest on the interrupted run's, and cannot replace them.
 */
public record RerunPolicy(
        Choice choice,
        boolean appends,
        Predicate<String> isOfAnotherWrite,
        Predicate<List<String>> mayRead,
        BooleanSupplier scansFolder) {
    public static final String SETTING = "spark.evenjoin.ambiguousRerun";

    /** The values of {@link #SETTING}. With the last two, the running write then commits its own rows. */
    public enum Choice {
        FAIL,
        /** Make the interrupted commit's remaining moves, in place of the running write. */
        COMPLETE,
        /** Delete its files that have arrived. */
        REPLACE,
        /** Keep those, and delete its record. */
        KEEP
    }

    /**
     * What is known of an interrupted commit.
     *
     * @param doubt ends the sentence "A write was interrupted, and"
     * @param list the file that lists its files
     */
    record Interrupted(Instant at, String doubt, String list, boolean canComplete, boolean canReplace) {
        static final String UNRECOGNISED = "nothing shows whether this one is its rerun or a new load";
    }

    /** For an append that reads nothing. */
    static RerunPolicy of(Choice choice) {
        return new RerunPolicy(choice, true, text -> false, folders -> false, () -> false);
    }

    /** Whether an interrupted append with this text may be an earlier run of this write. */
    boolean mayRepeatAppend(String text) {
        return appends && !text.isEmpty() && !isOfAnotherWrite.test(text);
    }

    boolean mayReplace(Interrupted run) {
        return run.canReplace() && !scansFolder.getAsBoolean();
    }

    /** Returns the user's choice if it is possible, and otherwise throws. */
    Choice settle(Interrupted run, Object out) {
        boolean isPossible = switch (choice) {
            case FAIL -> false;
            case COMPLETE -> run.canComplete();
            case REPLACE -> mayReplace(run);
            case KEEP -> true;
        };
        if (isPossible) {
            return choice;
        }
        throw new EvenJoinException(
                ErrorCode.AMBIGUOUS_RERUN,
                "A write to %s was interrupted at %s, and %s. In that folder, %s lists its files. This run has written nothing."
                        .formatted(out, run.at(), run.doubt(), run.list()),
                "Repeat that write as it was, with its run id or its batch's checkpoint. Or run this one once with "
                        + SETTING + " set to "
                        + (run.canComplete()
                                ? "complete, to finish that run in place of this one (a new load must then run again); or to "
                                : "")
                        + (mayReplace(run) ? "replace, to delete that run's rows and add this one's; or to " : "")
                        + "keep, to leave that run's rows as they are and go on.");
    }
}
