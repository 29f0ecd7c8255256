package io.evenjoin.cli.join;

import io.evenjoin.cli.session.Session;
import io.evenjoin.cli.table.InputTable;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.apache.spark.sql.SparkSession;

/**
 * Plans a join while the executors start. Only the workers read all the footers of a large table, so the plan takes its
 * columns from a few. The scan's own look at the footers then shows whether that was right, before any row is read.
 *
 * <pre>
 *   driver      list, guess, plan . . . wait |              | the guess holds: run
 *   executors   start . . . . . . . . . . . .| all footers  | else plan again, with every file's columns
 * </pre>
 */
final class EarlyPlan {
    private final JobOptions options;
    private final Session session;
    private final Map<InputTable.Source, InputTable> tables = new ConcurrentHashMap<>();
    private final List<InputTable.Guess> guesses = new CopyOnWriteArrayList<>();

    /** Empty if the guessed columns do not suit the command. */
    private Optional<JoinJob> job = Optional.empty();

    private EarlyPlan(JobOptions options, Session session) {
        this.options = options;
        this.session = session;
    }

    /** Returns once the executors have started. */
    static JoinJob prepare(JobOptions options, Session session, Consumer<String> tell) throws Exception {
        EarlyPlan plan = session.prepare(() -> new EarlyPlan(options, session).withoutWorkers());
        session.awaitWorkers(tell);
        return plan.hasGuessed() ? session.prepare(plan::withWorkers) : plan.job.orElseThrow();
    }

    private EarlyPlan withoutWorkers() throws IOException {
        try {
            JoinJob found = checked(this::openOrGuess);
            job = Optional.of(hasGuessed() ? found.plannedAhead(join -> {}) : found.plannedAhead());
        } catch (Exception failure) { // Scala throws checked exceptions without declaring them.
            // A column that the command names may be in other files. Any other failure comes again.
            if (!hasGuessed()) {
                throw failure;
            }
        }
        return this;
    }

    private JoinJob withWorkers() throws IOException {
        SparkSession spark = session.spark();
        Optional<JoinJob> opened = job.map(JoinJob::plannedAhead);
        if (opened.isPresent() && guesses.stream().allMatch(guess -> guess.holds(spark))) {
            return opened.get();
        }
        return checked(tables::get).plannedAhead();
    }

    private boolean hasGuessed() {
        return guesses.stream().anyMatch(InputTable.Guess::isUsed);
    }

    private InputTable openOrGuess(InputTable.Source source) throws IOException {
        InputTable table = InputTable.open(session.hadoop(), source);
        Optional<InputTable.Guess> guess = table.guess();
        guess.ifPresent(guesses::add);
        tables.put(source, table);
        return guess.isPresent() ? guess.get() : table;
    }

    private JoinJob checked(Concurrently.FileTask<InputTable.Source, InputTable> opener) throws IOException {
        JoinJob found = options.prepare(session, opener);
        new OwnInput(options.definition(), found).requireNotAppliedYet();
        return found;
    }
}
