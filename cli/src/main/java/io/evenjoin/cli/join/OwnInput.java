package io.evenjoin.cli.join;

import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.definition.JoinDefinition;
import java.util.Optional;

/**
 * Guards a command that replaces its own Iceberg input. Its commit changes that input, so a repeat, as after an unknown
 * outcome, does not look like the same job, and would be applied to the first run's result.
 */
record OwnInput(JoinDefinition given, JoinJob job) {
    /** Throws if the same command has ever committed to the table. */
    void requireNotAppliedYet() {
        if (!job.request().overwrite()
                || job.request().options().containsKey(JobDescription.RUN_ID)
                || !(isLatestOfOut(given.left()) || isLatestOfOut(given.right()))) {
            return;
        }
        Optional<String> committedAt = IcebergCatalog.committedAt(
                job.source().output().get(), job.write().description());
        if (committedAt.isPresent()) {
            String snapshot = isLatestOfOut(given.left())
                    ? job.request().left()
                    : job.request().right();
            throw new EvenJoinException(
                    ErrorCode.AMBIGUOUS_RERUN,
                    "This command committed to %s at %s. It replaces its own input, so this run would apply it twice."
                            .formatted(job.request().out(), committedAt.get()),
                    "That commit was whole. To apply it once more, pass a new --run-id, or give that input as "
                            + snapshot + ".");
        }
    }

    private boolean isLatestOfOut(String input) {
        return isOut(input) && !input.contains("@");
    }

    private boolean isOut(String input) {
        return IcebergCatalog.holds(input)
                && tableOf(input).equals(tableOf(job.request().out()));
    }

    private static String tableOf(String location) {
        return location.replaceFirst("[@/].*", "");
    }
}
