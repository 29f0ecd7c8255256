package io.evenjoin.cli.batch;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.commons.io.function.Uncheck;

/**
 * Lets a line run before an earlier one, or beside it, only if their analysed plans show them to be independent. A line
 * that cannot be analysed yet, as when it reads a table that is still to be made, holds back all lines after it.
 *
 * @param jobs all of the batch's, in the order of their lines
 */
record BatchOrder(List<BatchJob> jobs) {
    /** Makes each waiting job wait for the earlier ones that it conflicts with, as far as that is known by now. */
    void revise() {
        jobs.stream().filter(job -> job.state() instanceof BatchJob.Waiting).forEach(this::revise);
    }

    /**
     * The next jobs to run. Jobs that take no time get a step of their own first, so that the statements which wait for
     * them can still share a join with the rest.
     */
    List<BatchJob> nextStep(List<BatchJob> rest) throws IOException {
        revise();
        Concurrently.map(
                rest.stream().filter(BatchJob::canBePlanned).toList(),
                BatchValidator.LINES_AT_ONCE,
                BatchOrder::tryToPlan);
        List<BatchJob> ready = new ArrayList<>();
        for (BatchJob job : rest) {
            boolean isKnown = job.work().analyse();
            revise(job);
            if ((isKnown && Collections.disjoint(job.awaited(), rest)) || job.equals(rest.get(0))) {
                ready.add(job);
            }
            if (!isKnown) {
                break;
            }
        }
        ready.forEach(this::failIfOvertaken);
        List<BatchJob> quick = ready.stream()
                .filter(job -> job.work().changesOnlyCatalog() || job.wasCommitted())
                .toList();
        return quick.isEmpty() ? ready : quick;
    }

    private void revise(BatchJob job) {
        job.waitFor(conflicting(job, jobs.subList(0, jobs.indexOf(job))));
    }

    /** A line that was edited or added since an earlier run cannot take its place before one that is done. */
    private void failIfOvertaken(BatchJob job) {
        conflicting(job, jobs.subList(jobs.indexOf(job) + 1, jobs.size())).stream()
                .filter(later -> later.work().isRecorded() && !job.work().isRecorded())
                .findFirst()
                .ifPresent(later -> job.failIfWaiting(overtaken(job, later)));
    }

    private static EvenJoinException overtaken(BatchJob job, BatchJob later) {
        if (job.work() instanceof JoinLineWork && Uncheck.get(later.work().record()::isOld)) {
            return new EvenJoinException(
                    ErrorCode.BAD_QUERY,
                    "It must come before line " + later.line() + ", which evenjoin 0.2.0 has done. "
                            + "That version did not record join lines, so the checkpoint cannot show that this one is done.",
                    "If its result is there, take this line out of the batch. Otherwise run what must be done again with a new checkpoint.");
        }
        return new EvenJoinException(
                ErrorCode.BAD_QUERY,
                "It must come before line " + later.line() + ", which an earlier run has done without it.",
                "Undo the change to the batch, or run what must be done again with a new checkpoint.");
    }

    private static List<BatchJob> conflicting(BatchJob job, List<BatchJob> others) {
        return others.stream()
                .filter(other ->
                        other.work().footprint().conflictsWith(job.work().footprint()))
                .toList();
    }

    private static boolean tryToPlan(BatchJob job) {
        try {
            job.plan();
            return true;
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            // The job meets this error again when it begins, unless an earlier line has mended it by then.
            return false;
        }
    }
}
