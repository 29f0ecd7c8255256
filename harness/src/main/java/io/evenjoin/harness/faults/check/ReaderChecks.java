package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Read.Observation;
import io.evenjoin.harness.faults.history.Sink;
import java.util.Collections;
import java.util.stream.Stream;

/**
 * Checks the reads of a statement's folder against what docs/spark.md and the plan claim for the write.
 *
 * <pre>
 *   a new folder                    nothing, or the whole result
 *   a flat folder replaced          also an earlier version, or an error on a missing file
 *   a partitioned folder replaced   also part of one version, but only if the plan says "not atomic"
 *   a table with rows, or S3        any part, but no damaged file
 * </pre>
 */
record ReaderChecks(StatementUnderFaults tested, Execution execution) {
    static Stream<String> broken(History history) {
        return StatementUnderFaults.ours(history)
                .filter(StatementUnderFaults::mustBeOurWrite)
                .flatMap(tested -> tested.reads().stream()
                        .filter(read -> !new ReaderChecks(tested, tested.execution()).allow(read))
                        .map(read -> "%s showed %s %s".formatted(tested, read.rows(), read.error())));
    }

    private boolean allow(Read read) {
        Sink sink = execution.request().sink();
        if (sink == Sink.S3_APPEND || sink.hasOldRows()) {
            return read.observation() != Observation.DAMAGED;
        }
        boolean overwrites = sink.overwrites();
        return switch (read.observation()) {
            case NOTHING -> true;
            case DAMAGED -> false;
            case UNREACHABLE ->
                read.files().isEmpty()
                        || overwrites
                        || wholeReads().anyMatch(whole -> whole.files().equals(read.files()));
            case ROWS -> isWhole(read) ? overwrites || mayHaveCommitted() : mayBePartial(read) && !isMix(read);
        };
    }

    private boolean mayHaveCommitted() {
        return execution.reply().mayHaveCommitted() && !tested.blames("INPUT_CHANGED");
    }

    /** The first version makes a new folder, so there must have been files before. */
    private boolean mayBePartial(Read read) {
        return execution.request().sink() == Sink.PARTITIONED_OVERWRITES
                && execution.lines(Execution.PLAN).stream().anyMatch(line -> line.contains("not atomic"))
                && read.purpose() == Read.Purpose.POLL
                && tested.reads().stream()
                        .anyMatch(earlier ->
                                !earlier.files().isEmpty() && earlier.span().endsBefore(read.span()));
    }

    private boolean isMix(Read read) {
        return wholeReads()
                        .filter(whole -> !Collections.disjoint(whole.files(), read.files()))
                        .map(Read::rows)
                        .distinct()
                        .count()
                > 1;
    }

    private Stream<Read> wholeReads() {
        return tested.reads().stream().filter(read -> read.observation() == Observation.ROWS && isWhole(read));
    }

    private boolean isWhole(Read read) {
        return execution.request().expected().contains(read.rows());
    }
}
