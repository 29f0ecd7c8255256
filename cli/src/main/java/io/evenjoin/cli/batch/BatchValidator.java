package io.evenjoin.cli.batch;

import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.write.WriteRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Checks every line of a batch before any job starts, so that the user sees all mistakes at once. */
final class BatchValidator {
    private final List<BatchJob> jobs = new ArrayList<>();
    private final List<String> mistakes = new ArrayList<>();

    private BatchValidator() {}

    static List<BatchJob> validate(List<BatchFile.Line> lines, Session session) throws IOException {
        BatchValidator validator = new BatchValidator();
        for (BatchFile.Line line : lines) {
            validator.check(line, session);
        }
        if (!validator.mistakes.isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "No job was started, because %d of %d cannot run."
                            .formatted(validator.mistakes.size(), lines.size()),
                    String.join("\n", validator.mistakes));
        }
        return validator.jobs;
    }

    private void check(BatchFile.Line line, Session session) throws IOException {
        try {
            JoinJob job = line.options().prepare(session);
            jobs.forEach(earlier -> requireIndependent(job.request(), earlier));
            job.checkOutput();
            jobs.add(new BatchJob(line.number(), job));
        } catch (RuntimeException failure) {
            EvenJoinException error = JobFailures.of(failure);
            if (error.code().kind() != ErrorKind.USER) {
                throw error;
            }
            mistakes.add("Line " + line.number() + ": " + error.problem() + " " + error.remedy());
        }
    }

    private static void requireIndependent(WriteRequest job, BatchJob earlier) {
        if (writesInto(job, earlier.request()) || writesInto(earlier.request(), job)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "It and line " + earlier.line() + " share a folder that one of them writes.",
                    "Jobs run in any order: give each its own --out, and put a job that needs another's result in a later batch.");
        }
    }

    private static boolean writesInto(WriteRequest writer, WriteRequest other) {
        String out = writer.out() + "/";
        return Stream.of(other.out(), other.left(), other.right())
                .map(location -> (IcebergCatalog.holds(location) ? location.replaceFirst("@.*", "") : location) + "/")
                .anyMatch(folder -> folder.startsWith(out) || out.startsWith(folder));
    }
}
