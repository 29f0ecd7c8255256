package io.evenjoin.cli.batch;

import io.evenjoin.cli.batch.BatchFile.Line;
import io.evenjoin.cli.join.JobOptions;
import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.cli.session.ResultSettings;
import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.session.SparkSettings;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.ErrorKind;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.failure.JobFailures;
import io.evenjoin.spark.script.Checkpoint;
import io.evenjoin.spark.script.Footprint;
import io.evenjoin.spark.script.LineRecord;
import io.evenjoin.spark.script.Script;
import io.evenjoin.spark.script.Statement;
import io.evenjoin.spark.write.FixedTime;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.apache.spark.sql.SparkSession;

/**
 * Checks every line of a batch before any job starts, so that the user sees all mistakes at once. A statement that
 * waits for an earlier line is only parsed.
 */
final class BatchValidator {
    static final int LINES_AT_ONCE = 8;

    private static final Set<ErrorCode> OF_FILES = Set.of(
            ErrorCode.MISSING_INPUT, ErrorCode.CORRUPT_INPUT, ErrorCode.MALFORMED_INPUT, ErrorCode.UNSUPPORTED_FORMAT);

    private final Session session;
    private final Options options;
    private final Map<Integer, BatchJob> jobs;
    private final Map<Integer, String> mistakes = new ConcurrentSkipListMap<>();

    /** A table is listed once, so that all jobs have the same version of it. */
    private final Map<InputTable.Source, InputTable> tables = new HashMap<>();

    /**
     * @param isDurable whether the user has named the checkpoint's folder, so that a second run can read it
     * @param joins the parsed join lines. All applications share them, since each remembers what it may replace.
     */
    record Options(boolean shares, Checkpoint checkpoint, boolean isDurable, Map<Line, JobOptions> joins) {}

    /** @param ended the jobs of an earlier application that are not to run again, by line */
    BatchValidator(Session session, Options options, Map<Integer, BatchJob> ended) {
        this.session = session;
        this.options = options;
        jobs = new ConcurrentSkipListMap<>(ended);
    }

    List<BatchJob> validate(List<Line> lines) throws IOException {
        session.spark().conf().set(FixedTime.Key(), options.checkpoint().start().toString());
        inParallel(
                lines.stream()
                        .filter(line -> line.statement().isEmpty() && !jobs.containsKey(line.number()))
                        .toList(),
                line -> noteMistakes(line.number(), () -> add(line, joinOf(line, lines))));
        Optional<Script> script = addStatements(lines);
        List<BatchJob> all = List.copyOf(jobs.values());
        checkRecords(all);
        BatchOrder order = new BatchOrder(all);
        order.revise();
        all.forEach(this::checkOrder);
        checkPartitions(lines);
        inParallel(
                all.stream().filter(BatchJob::canBePlanned).toList(), job -> noteMistakes(job.line(), () -> plan(job)));
        order.revise();
        if (!mistakes.isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "No job was started, because %d of %d cannot run.".formatted(mistakes.size(), lines.size()),
                    String.join("\n", mistakes.values()));
        }
        script.ifPresent(Script::recordDeclarations);
        return all;
    }

    /** The settings that may change a line's rows. */
    static String settingsOf(SparkSession spark) {
        return spark.conf().get(SparkSettings.TIME_ZONE) + " " + ResultSettings.of(spark);
    }

    /** A bad file fails a statement in its turn, and keeps no other from starting. */
    private static void plan(BatchJob job) {
        try {
            job.plan();
        } catch (EvenJoinException failure) {
            if (!(job.work() instanceof StatementWork && OF_FILES.contains(failure.code()))) {
                throw failure;
            }
        }
    }

    private Work joinOf(Line line, List<Line> all) throws IOException {
        JobOptions join = options.joins().computeIfAbsent(line, Line::options);
        if (all.stream().anyMatch(other -> other.statement().isPresent())) {
            join.noteStatements();
        }
        return new JoinLineWork(line, join, session, this::table, options.checkpoint());
    }

    private Optional<Script> addStatements(List<Line> lines) throws IOException {
        if (lines.stream().allMatch(line -> line.statement().isEmpty())) {
            return Optional.empty();
        }
        Script script = new Script(
                session.spark(), options.checkpoint(), BatchValidator::settingsOf, UnreadableColumns::checkWrite);
        for (Line line : lines) {
            if (line.statement().isPresent()) {
                noteMistakes(line.number(), () -> addStatement(line, script));
            } else if (jobs.containsKey(line.number())) {
                script.addOtherJob(jobs.get(line.number()).work().footprint());
            }
        }
        script.restoreTables();
        return Optional.of(script);
    }

    private void addStatement(Line line, Script script) throws IOException {
        Optional<Statement> statement = script.add(line.statement().orElseThrow());
        if (statement.isPresent()) {
            add(line, new StatementWork(statement.get(), session));
        }
    }

    private void add(Line line, Work work) {
        jobs.putIfAbsent(line.number(), new BatchJob(line.number(), work, options.shares()));
    }

    private void checkRecords(List<BatchJob> all) throws IOException {
        List<LineRecord> records = all.stream().map(job -> job.work().record()).toList();
        options.checkpoint().noteLines(records);
        for (int i = 0; i < all.size(); i++) {
            LineRecord record = records.get(i);
            List<LineRecord> later = records.subList(i + 1, records.size());
            noteMistakes(all.get(i).line(), () -> {
                record.requireCheckpointKept();
                record.requireNotOvertaken(later);
                record.requireNoRepeat();
            });
        }
    }

    /** Only a statement may wait: a line of join arguments opens its tables when the batch begins. */
    private void checkOrder(BatchJob job) {
        if (job.work() instanceof JoinLineWork && !job.awaited().isEmpty()) {
            note(
                    job.line(),
                    "It and line " + job.awaited().get(0).line() + " share a folder that one of them writes.",
                    "Give each its own --out. Write a job that needs another's result as a statement, or put it in a later batch.");
        } else if (!options.isDurable() && !isRepeatable(job)) {
            note(
                    job.line(),
                    "It appends, or changes what the batch reads, so a second run must know whether it is done.",
                    "Give --checkpoint a new folder for each night, and the same one to a second run.");
        }
    }

    private void checkPartitions(List<Line> lines) throws IOException {
        Map<String, Integer> writers = new HashMap<>();
        for (Line line : lines) {
            if (line.statement().isEmpty() && !mistakes.containsKey(line.number())) {
                options.joins()
                        .computeIfAbsent(line, Line::options)
                        .partitionAsRead(session)
                        .map(partition -> writers.putIfAbsent(partition, line.number()))
                        .filter(first -> !jobs.get(line.number()).work().isRecorded())
                        .ifPresent(first -> note(
                                line.number(),
                                "It and line " + first
                                        + " spell one partition differently, and readers would get the rows of both.",
                                "Give each line a partition of its own."));
            }
        }
    }

    private static boolean isRepeatable(BatchJob job) {
        Footprint own = job.work().footprint();
        return !own.appends()
                && (job.work().changesOnlyCatalog() || !own.changesInputOf(own))
                && job.awaited().stream()
                        .noneMatch(earlier -> !earlier.work().changesOnlyCatalog()
                                && own.changesInputOf(earlier.work().footprint()));
    }

    private synchronized InputTable table(InputTable.Source source) throws IOException {
        if (!tables.containsKey(source)) {
            tables.put(source, InputTable.open(session.hadoop(), source));
        }
        return tables.get(source);
    }

    private static <T> void inParallel(List<T> items, IOConsumer<T> check) throws IOException {
        Concurrently.map(items, LINES_AT_ONCE, item -> {
            check.accept(item);
            return item;
        });
    }

    /** Notes a mistake of the user's, and throws any other error. */
    private void noteMistakes(int line, IORunnable check) throws IOException {
        try {
            check.run();
        } catch (RuntimeException failure) {
            EvenJoinException error = JobFailures.of(failure);
            if (error.code().kind() != ErrorKind.USER) {
                throw error;
            }
            note(line, error.problem(), error.remedy());
        }
    }

    private void note(int line, String problem, String remedy) {
        mistakes.putIfAbsent(line, "Line " + line + ": " + problem + " " + remedy);
    }
}
