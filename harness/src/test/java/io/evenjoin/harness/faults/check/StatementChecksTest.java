package io.evenjoin.harness.faults.check;

import static io.evenjoin.harness.faults.check.HistoryBuilder.FULL;
import static io.evenjoin.harness.faults.check.HistoryBuilder.INNER;
import static io.evenjoin.harness.faults.history.FaultKind.KILL;
import static io.evenjoin.harness.faults.history.FaultKind.REPLACE_INPUT;
import static io.evenjoin.harness.faults.history.Frontend.CONTROL;
import static io.evenjoin.harness.faults.history.Frontend.JOIN_COMMAND;
import static io.evenjoin.harness.faults.history.Frontend.SPARK_WITH_JAR;
import static io.evenjoin.harness.faults.history.Frontend.SQL_COMMAND;
import static io.evenjoin.harness.faults.history.Read.Purpose.AUDIT;
import static io.evenjoin.harness.faults.history.Read.Purpose.POLL;
import static io.evenjoin.harness.faults.history.Sink.AGGREGATE;
import static io.evenjoin.harness.faults.history.Sink.APPEND;
import static io.evenjoin.harness.faults.history.Sink.INSERT_OVERWRITE;
import static io.evenjoin.harness.faults.history.Sink.OVERWRITES;
import static io.evenjoin.harness.faults.history.Sink.PARTITIONED_OVERWRITES;
import static io.evenjoin.harness.faults.history.Sink.REPLACE_TABLE;
import static io.evenjoin.harness.faults.history.Sink.SLOW_EXPRESSION;
import static io.evenjoin.harness.faults.history.Sink.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.history.Frontend;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.LoggedLoads;
import io.evenjoin.harness.faults.history.Read.Observation;
import io.evenjoin.harness.faults.history.Recorder;
import io.evenjoin.harness.faults.history.Reply;
import io.evenjoin.harness.faults.history.Sink;
import io.evenjoin.harness.faults.history.SqlRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants a violation for each check of statements. The first version of a result is {@code INNER}, and a second is {@code FULL}. */
class StatementChecksTest {
    private static final Fingerprint OTHER = new Fingerprint(INNER.rows(), INNER.columns(), "12");
    private static final Reply JOINED = finished("(5) EvenJoin");
    private static final Reply WRITTEN = finished("(5) EvenJoinWrite\nplan: Arguments: whole or missing");
    private static final Reply WRITTEN_WITHOUT_CLAIM =
            finished("(5) EvenJoinWrite\nplan: Arguments: not atomic: a reader may see a part");
    private static final Reply BY_SPARK = finished("(5) SortMergeJoin");
    private static final Reply THROWN = HistoryBuilder.failure(Reply.UNKNOWN, "SparkException");
    private static final Reply CHANGED = HistoryBuilder.failure(Reply.FAILED, "INPUT_CHANGED");

    private static final Reply DIFFERED = new Reply(
            Reply.UNKNOWN,
            HistoryBuilder.failure(Reply.UNKNOWN, "NOT_REPEATABLE").lastLine(),
            Execution.REACTION + Execution.RERUN);

    private final HistoryBuilder builder = new HistoryBuilder();
    private boolean tied;
    private Map<String, String> settings = Map.of();

    @Test
    void acceptsAFailureThatTheControlSharesAndAControlThatIsWrong(@TempDir Path folder) throws IOException {
        execute(SPARK_WITH_JAR, AGGREGATE, 0, 10, THROWN, OTHER).fault(5, 11, KILL, "stock-w1");
        execute(CONTROL, AGGREGATE, 20, 30, THROWN, OTHER);
        execute(CONTROL, AGGREGATE, 40, 50, BY_SPARK, OTHER);
        Recorder recorder = new Recorder(folder.resolve("history.jsonl"));
        builder.history().events().forEach(recorder::record);

        assertThat(History.read(List.of(recorder.file()))).isEqualTo(builder.history());
        assertBroken();
    }

    @Test
    void catchesAFailureWhereTheControlFinishes() {
        execute(SPARK_WITH_JAR, INSERT_OVERWRITE, 0, 10, CHANGED, OTHER).fault(5, 11, KILL, "stock-w1");
        execute(CONTROL, INSERT_OVERWRITE, 20, 30, BY_SPARK, OTHER);
        assertBroken(Promise.NO_WORSE);
    }

    @Test
    void catchesAFailureThatNoControlExcuses() {
        execute(SPARK_WITH_JAR, AGGREGATE, 0, 10, THROWN, OTHER).fault(5, 11, KILL, "stock-w1");
        assertBroken(Promise.NO_WORSE);
    }

    @Test
    void acceptsTheErrorForTiesThatARerunBrokeOtherwise() {
        tied = true;
        execute(SPARK_WITH_JAR, SLOW_EXPRESSION, 0, 10, DIFFERED, OTHER).fault(5, 11, KILL, "stock-w1");
        execute(CONTROL, SLOW_EXPRESSION, 20, 30, BY_SPARK, INNER);
        assertBroken();
    }

    @ParameterizedTest
    @ValueSource(strings = {"no ties", "our write", "no fault", "no rerun"})
    void catchesThatErrorOtherwiseThoughTheControlFails(String flaw) {
        tied = !flaw.equals("no ties");
        Sink sink = flaw.equals("our write") ? WRITE : SLOW_EXPRESSION;
        Reply reply = flaw.equals("no rerun") ? new Reply(Reply.UNKNOWN, DIFFERED.lastLine(), "") : DIFFERED;
        execute(SPARK_WITH_JAR, sink, 0, 10, reply, OTHER);
        if (!flaw.equals("no fault")) {
            builder.fault(5, 11, KILL, "stock-w1");
        }
        execute(CONTROL, sink, 20, 30, THROWN, OTHER);
        assertBroken(Promise.NO_WORSE);
    }

    @Test
    void catchesAnyOtherErrorOnTies() {
        tied = true;
        Reply reply = new Reply(Reply.UNKNOWN, THROWN.lastLine(), DIFFERED.message());
        execute(SPARK_WITH_JAR, SLOW_EXPRESSION, 0, 10, reply, OTHER).fault(5, 11, KILL, "stock-w1");
        execute(CONTROL, SLOW_EXPRESSION, 20, 30, BY_SPARK, INNER);
        assertBroken(Promise.NO_WORSE);
    }

    @Test
    void catchesAFailedCommandThoughTheControlFails() {
        execute(SQL_COMMAND, AGGREGATE, 0, 10, HistoryBuilder.FAILED, OTHER).fault(5, 11, KILL, "w1");
        execute(CONTROL, AGGREGATE, 20, 30, THROWN, OTHER);
        assertBroken(Promise.SURVIVES_MINORITY);
    }

    @Test
    void catchesAHangThoughTheControlFails() {
        execute(SPARK_WITH_JAR, AGGREGATE, 0, 300, new Reply(Reply.HUNG, "", ""), OTHER)
                .fault(5, 301, KILL, "stock-w1");
        execute(CONTROL, AGGREGATE, 320, 330, THROWN, OTHER);
        assertBroken(Promise.EXPLICIT_FAILURE);
    }

    @Test
    void catchesALateCommand() {
        execute(SQL_COMMAND, AGGREGATE, 0, 10, JOINED, INNER);
        execute(SQL_COMMAND, AGGREGATE, 20, 101, JOINED, INNER).fault(25, 102, KILL, "w1");
        assertBroken(Promise.BOUNDED_DELAY);
    }

    @Test
    void catchesAWrongAnswer() {
        execute(SQL_COMMAND, AGGREGATE, 0, 10, JOINED, OTHER);
        assertBroken(Promise.EXACT);
    }

    @Test
    void catchesAnEmptiedPartition() {
        execute(SPARK_WITH_JAR, INSERT_OVERWRITE, 0, 10, JOINED, INNER).read(11, AUDIT, Observation.NOTHING);
        assertBroken(Promise.EXACT);
    }

    @Test
    void catchesALostLastOverwrite() {
        execute(SPARK_WITH_JAR, OVERWRITES, 0, 10, WRITTEN, INNER).audit(11, INNER, "a");
        assertBroken(Promise.EXACT);
    }

    @Test
    void catchesAPartialReadThatThePlanDidNotWarnOf() {
        execute(SPARK_WITH_JAR, PARTITIONED_OVERWRITES, 0, 10, WRITTEN, INNER)
                .poll(3, INNER, "a")
                .poll(5, OTHER, "b")
                .audit(11, FULL, "b");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void acceptsAPartialReadThatThePlanWarnedOf() {
        execute(SPARK_WITH_JAR, PARTITIONED_OVERWRITES, 0, 10, WRITTEN_WITHOUT_CLAIM, INNER)
                .poll(3, INNER, "a")
                .poll(5, OTHER, "b")
                .audit(11, FULL, "b", "c");
        assertBroken();
    }

    @Test
    void catchesAPartialReadOfTheFirstVersionWhateverThePlanSays() {
        execute(SPARK_WITH_JAR, PARTITIONED_OVERWRITES, 0, 10, WRITTEN_WITHOUT_CLAIM, INNER)
                .poll(3, OTHER, "a")
                .audit(11, FULL, "b");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesAMixOfTwoOverwritesWhateverThePlanSays() {
        execute(SPARK_WITH_JAR, PARTITIONED_OVERWRITES, 0, 10, WRITTEN_WITHOUT_CLAIM, INNER)
                .poll(3, INNER, "a")
                .poll(5, OTHER, "a", "c")
                .audit(11, FULL, "b", "c");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesAPartialReadOfAFlatFolderWhateverThePlanSays() {
        execute(SPARK_WITH_JAR, OVERWRITES, 0, 10, WRITTEN_WITHOUT_CLAIM, INNER)
                .poll(3, INNER, "a")
                .poll(5, OTHER, "b")
                .audit(11, FULL, "b");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesAListingOfPartOfAFlatFolder() {
        execute(SPARK_WITH_JAR, WRITE, 0, 10, WRITTEN, INNER).listing(5, "a").audit(11, INNER, "a", "b");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @ParameterizedTest
    @ValueSource(strings = {"WRITE", "APPEND", "S3_APPEND"})
    void catchesDamagedFiles(Sink sink) {
        execute(SPARK_WITH_JAR, sink, 0, 10, WRITTEN, INNER)
                .read(5, POLL, Observation.DAMAGED)
                .audit(11, INNER, "a");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void acceptsTheNewVersionOfAReplacedInput() {
        execute(JOIN_COMMAND, WRITE, 0, 10, HistoryBuilder.COMMITTED, INNER)
                .fault(5, 5, REPLACE_INPUT)
                .audit(11, FULL, "a");
        assertBroken();
    }

    @Test
    void acceptsTheErrorForAReplacedInput() {
        execute(JOIN_COMMAND, WRITE, 0, 10, CHANGED, INNER)
                .fault(5, 5, REPLACE_INPUT)
                .read(11, AUDIT, Observation.NOTHING);
        assertBroken();
    }

    @Test
    void catchesAResultBesideThatError() {
        execute(JOIN_COMMAND, WRITE, 0, 10, CHANGED, INNER)
                .fault(5, 5, REPLACE_INPUT)
                .audit(11, INNER, "a");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    @Test
    void catchesAMixOfTwoVersions() {
        execute(JOIN_COMMAND, WRITE, 0, 10, HistoryBuilder.COMMITTED, INNER)
                .fault(5, 5, REPLACE_INPUT)
                .audit(11, OTHER, "a");
        assertBroken(Promise.ALL_OR_NOTHING, Promise.ONE_VERSION);
    }

    @Test
    void catchesAReplacedInputThatIsCalledCorrupt() {
        execute(JOIN_COMMAND, WRITE, 0, 10, HistoryBuilder.failure(Reply.BAD_USAGE, "CORRUPT_INPUT"), INNER)
                .fault(5, 5, REPLACE_INPUT);
        assertBroken(Promise.ONE_VERSION);
    }

    @Test
    void catchesAJoinThatStayedSparks() {
        execute(SPARK_WITH_JAR, AGGREGATE, 0, 10, BY_SPARK, INNER);
        assertBroken(Promise.TAKEN_OVER);
    }

    @Test
    void catchesAWriteThatStayedSparks() {
        execute(SPARK_WITH_JAR, WRITE, 0, 10, JOINED, INNER).audit(11, INNER, "a");
        assertBroken(Promise.TAKEN_OVER);
    }

    @Test
    void underAutoAcceptsSomeJoinsThatStayedSparksButNotAll() {
        settings = Map.of(SqlRequest.MODE, "auto");
        execute(SPARK_WITH_JAR, AGGREGATE, 0, 10, BY_SPARK, INNER);
        assertBroken(Promise.TAKEN_OVER);
        execute(SPARK_WITH_JAR, AGGREGATE, 20, 30, JOINED, INNER);
        assertBroken();
    }

    @Test
    void underAutoCatchesSparksWriteOverOurJoin() {
        settings = Map.of(SqlRequest.MODE, "auto");
        execute(SPARK_WITH_JAR, WRITE, 0, 10, JOINED, INNER).audit(11, INNER, "a");
        assertBroken(Promise.TAKEN_OVER);
    }

    @Test
    void catchesAWaitForExecutorsThatHaveLeft() {
        builder.loggedLoads = new LoggedLoads(Map.of(), Map.of(), false, 30_000);
        execute(SPARK_WITH_JAR, WRITE, 0, 50, WRITTEN, INNER)
                .fault(5, 51, KILL, "stock-w1")
                .audit(51, INNER, "a");
        assertBroken(Promise.GOES_ON);
    }

    @Test
    void averagesOverAMinorityThatAnotherJobHolds() {
        settings = Map.of(SqlRequest.HELD_EXECUTORS, "2");
        execute(SPARK_WITH_JAR, WRITE, 0, 10, WRITTEN, INNER).audit(11, INNER, "a");
        builder.loggedLoads.rows().putAll(Map.of("w1", 400_000L, "w2", 300_000L, "w3", 300_000L));
        assertBroken();
        builder.loggedLoads.rows().put("w1", 420_000L);
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void averagesOverTheExecutorsThatTheApplicationMayHaveAtOnce() {
        settings = Map.of(SqlRequest.MOST_CORES, "3");
        execute(SPARK_WITH_JAR, WRITE, 0, 10, WRITTEN, INNER)
                .fault(5, 6, KILL, "stock-w1")
                .audit(11, INNER, "a");
        builder.loggedLoads.rows().putAll(Map.of("stock-w1", 0L, "w2", 200_000L, "w3", 60_000L, "w4", 40_000L));
        assertBroken();
        builder.loggedLoads.rows().put("w2", 201_000L);
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void acceptsTheOneSurvivorOfTwoExecutorsDoingEverything() {
        settings = Map.of(SqlRequest.MOST_CORES, "2");
        execute(SPARK_WITH_JAR, WRITE, 0, 10, WRITTEN, INNER)
                .fault(5, 6, KILL, "stock-w1")
                .audit(11, INNER, "a");
        builder.loggedLoads.rows().putAll(Map.of("stock-w1", 0L, "w2", 2_000_000L));
        assertBroken();
    }

    @Test
    void theLossOfASpareMachineExcusesNothing() {
        settings = Map.of(SqlRequest.MOST_CORES, "3");
        execute(SPARK_WITH_JAR, WRITE, 0, 10, WRITTEN, INNER)
                .fault(5, 6, KILL, "stock-w1")
                .audit(11, INNER, "a");
        builder.loggedLoads.rows().putAll(Map.of("w2", 400_000L, "w3", 400_000L, "w4", 400_000L));
        builder.loggedLoads.bytes().putAll(Map.of("w2", 8L, "w3", 1L, "w4", 1L));
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void catchesAnUnevenWrite() {
        execute(SPARK_WITH_JAR, WRITE, 0, 10, WRITTEN, INNER).audit(11, INNER, "a");
        builder.loggedLoads.rows().putAll(Map.of("w1", 400_000L, "w2", 400_000L, "w3", 400_000L));
        assertBroken();
        builder.loggedLoads.bytes().putAll(Map.of("w1", 5L, "w2", 3L, "w3", 3L));
        assertBroken(Promise.EVEN_LOAD);
    }

    @Test
    void acceptsARerunThatCompletesAnAppend() {
        kill(APPEND).audit(11, OTHER, "old", "a");
        execute(SPARK_WITH_JAR, APPEND, 20, 30, WRITTEN, INNER).audit(31, INNER, "old", "a", "b");
        assertBroken();
    }

    @Test
    void catchesARerunThatDoublesRows() {
        kill(APPEND).audit(11, OTHER, "old", "a");
        execute(SPARK_WITH_JAR, APPEND, 20, 30, WRITTEN, INNER).audit(31, OTHER, "old", "a", "b", "c");
        assertBroken(Promise.EXACT);
    }

    @Test
    void catchesARerunThatTakesFilesBack() {
        kill(APPEND).audit(11, OTHER, "old", "a");
        execute(SPARK_WITH_JAR, APPEND, 20, 30, WRITTEN, INNER).audit(31, INNER, "old", "b", "c");
        assertBroken(Promise.DURABLE);
    }

    @Test
    void catchesARerunThatFails() {
        kill(REPLACE_TABLE).read(11, AUDIT, Observation.NOTHING);
        assertBroken();
        execute(SPARK_WITH_JAR, REPLACE_TABLE, 20, 30, THROWN, INNER);
        assertBroken(Promise.NO_WORSE);
    }

    @Test
    void catchesATableThatIsHalfReplaced() {
        kill(REPLACE_TABLE).audit(11, OTHER, "a");
        assertBroken(Promise.ALL_OR_NOTHING);
    }

    private HistoryBuilder kill(Sink sink) {
        return execute(SPARK_WITH_JAR, sink, 0, 10, HistoryBuilder.KILLED, OTHER)
                .fault(9, 9, KILL, Execution.CLIENT);
    }

    private HistoryBuilder execute(Frontend frontend, Sink sink, int from, int until, Reply reply, Fingerprint answer) {
        List<String> queries = sink.overwrites() ? List.of("first", "second") : List.of("only");
        String out = frontend == CONTROL ? "control" : "out";
        SqlRequest request =
                new SqlRequest(frontend, sink, "clicks", out, queries, tied, settings, List.of(INNER, FULL));
        return builder.add(new Execution(
                1, "a join", request, HistoryBuilder.span(from, until), List.of(), reply, answer, builder.loggedLoads));
    }

    private static Reply finished(String plan) {
        return new Reply(Reply.COMMITTED, "{}", Execution.PLAN + plan);
    }

    private void assertBroken(Promise... promises) {
        assertThat(new CheckReport(builder.history()).broken()).containsExactly(promises);
    }
}
