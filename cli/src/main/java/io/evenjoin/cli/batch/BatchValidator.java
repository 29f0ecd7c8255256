package io.evenjoin.cli.batch;

import io.evenjoin.cli.join.JoinJob;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.table.IcebergCatalog;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** Checks every line of a batch before any job starts, so that the user sees all mistakes at once. */
final class BatchValidator {
    private static final int LINES_AT_ONCE = 8;

    private final Session session;
    private final Map<Integer, String> mistakes = new ConcurrentSkipListMap<>();

    /** A table is listed once, so that all jobs have the same version of it. */
    private final Map<String, InputTable> tables = new HashMap<>();

    private BatchValidator(Session session) {
        this.session = session;
    }

    static List<BatchJob> validate(List<BatchFile.Line> lines, Session session, boolean shares) throws IOException {
        BatchValidator validator = new BatchValidator(session);
        List<BatchJob> jobs = validator.check(lines, shares);
        if (!validator.mistakes.isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "No job was started, because %d of %d cannot run."
                            .formatted(validator.mistakes.size(), lines.size()),
                    String.join("\n", validator.mistakes.values()));
        }
        return jobs;
    }

    /** Statements are analysed in their order, since one may define a view for the next. */
    private List<BatchJob> check(List<BatchFile.Line> lines, boolean shares) throws IOException {
        Map<Integer, JoinJob> statements = new HashMap<>();
        for (BatchFile.Line line : lines) {
            if (line.statement().isPresent()) {
                noting(line, any -> StatementJob.prepare(line.statement().get(), session))
                        .ifPresent(job -> statements.put(line.number(), job));
            }
        }
        List<BatchJob> jobs = new ArrayList<>();
        Concurrently.map(
                        lines,
                        LINES_AT_ONCE,
                        line -> noting(
                                line,
                                any -> (line.statement().isPresent()
                                                ? Optional.ofNullable(statements.get(line.number()))
                                                : Optional.of(line.options().prepare(session, this::table)))
                                        .map(job -> checked(line, job, shares))))
                .forEach(job -> job.ifPresent(jobs::add));
        for (int later = 0; later < jobs.size(); later++) {
            requireIndependent(jobs.get(later), jobs.subList(0, later));
        }
        return jobs;
    }

    private BatchJob checked(BatchFile.Line line, JoinJob job, boolean shares) {
        job.checkOutput();
        BatchJob checked = new BatchJob(line.number(), job);
        if (shares) {
            checked.planSharing();
        }
        return checked;
    }

    private synchronized InputTable table(String location) throws IOException {
        if (!tables.containsKey(location)) {
            tables.put(location, InputTable.open(session.hadoop(), location));
        }
        return tables.get(location);
    }

    /** Notes a mistake of the user's, and throws any other error. */
    private <T> Optional<T> noting(BatchFile.Line line, Concurrently.FileTask<BatchFile.Line, Optional<T>> check)
            throws IOException {
        try {
            return check.apply(line);
        } catch (RuntimeException failure) {
            EvenJoinException error = JobFailures.of(failure);
            if (error.code().kind() != ErrorKind.USER) {
                throw error;
            }
            note(line.number(), error.problem(), error.remedy());
            return Optional.empty();
        }
    }

    private void note(int line, String problem, String remedy) {
        mistakes.put(line, "Line " + line + ": " + problem + " " + remedy);
    }

    private void requireIndependent(BatchJob job, List<BatchJob> earlier) {
        earlier.stream()
                .filter(other -> writesInto(job, other) || writesInto(other, job))
                .findFirst()
                .ifPresent(
                        other -> note(
                                job.line(),
                                "It and line " + other.line() + " share a folder that one of them writes.",
                                "Jobs run in any order: give each its own --out, and put a job that needs another's result in a later batch."));
    }

    private static boolean writesInto(BatchJob writer, BatchJob other) {
        String out = writer.request().out() + "/";
        return Stream.concat(Stream.of(other.request().out()), other.inputs())
                .map(location -> (IcebergCatalog.holds(location) ? location.replaceFirst("@.*", "") : location) + "/")
                .anyMatch(folder -> folder.startsWith(out) || out.startsWith(folder));
    }
}
