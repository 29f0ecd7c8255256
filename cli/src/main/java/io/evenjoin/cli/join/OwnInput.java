package io.evenjoin.cli.join;

import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.InputDescription;
import io.evenjoin.storage.commit.JobDescription;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.definition.JoinDefinition;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;

/**
 * Guards a command that replaces its own Iceberg input. Its commit changes that input, so a repeat, as after an unknown
 * outcome, does not look like the same job, and would be applied to the first run's result.
 */
record OwnInput(JoinDefinition given, JoinJob job) {
    private static final InputDescription THE_TABLE = new InputDescription("", 1, 0, "the table itself");

    /** Throws if the table holds what the same command made of it, with the same other input. */
    void requireNotAppliedYet(Configuration hadoop) {
        if (!job.request().overwrite()
                || job.request().options().containsKey(JobDescription.RUN_ID)
                || !(isLatestOfOut(given.left()) || isLatestOfOut(given.right()))) {
            return;
        }
        JobDescription own = withoutOut(job.write().description());
        Optional<Manifest> same = result(hadoop)
                .filter(earlier -> own.differenceFrom(withoutOut(earlier.job())).isEmpty());
        if (same.isPresent()) {
            String snapshot = isLatestOfOut(given.left())
                    ? job.request().left()
                    : job.request().right();
            throw new EvenJoinException(
                    ErrorCode.AMBIGUOUS_RERUN,
                    "This command committed to %s at %s. It replaces its own input, so this run would apply it twice."
                            .formatted(job.request().out(), same.get().committedAt()),
                    "Keep that result, which is whole. To apply it once more, give that input as " + snapshot + ".");
        }
    }

    private Optional<Manifest> result(Configuration hadoop) {
        try {
            return Optional.of(IcebergCatalog.of(hadoop).manifest(job.request().out()));
        } catch (EvenJoinException failure) {
            if (failure.code() != ErrorCode.MISSING_INPUT) {
                throw failure;
            }
            return Optional.empty();
        }
    }

    private JobDescription withoutOut(JobDescription described) {
        return new JobDescription(
                isOut(described.left().path()) ? THE_TABLE : described.left(),
                isOut(described.right().path()) ? THE_TABLE : described.right(),
                described.options());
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
