package io.evenjoin.harness.faults.check;

import io.evenjoin.harness.faults.history.Event;
import io.evenjoin.harness.faults.history.Fault;
import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Fingerprint;
import io.evenjoin.harness.faults.history.History;
import io.evenjoin.harness.faults.history.Inspection;
import io.evenjoin.harness.faults.history.Job;
import io.evenjoin.harness.faults.history.LoggedLoads;
import io.evenjoin.harness.faults.history.Read;
import io.evenjoin.harness.faults.history.Read.Observation;
import io.evenjoin.harness.faults.history.Read.Purpose;
import io.evenjoin.harness.faults.history.Reply;
import io.evenjoin.harness.faults.history.Request;
import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.Span;
import io.evenjoin.harness.faults.history.SubmitMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds a history for a test, with times in seconds. It opens with a fault-free job of 10 s on five workers. */
final class HistoryBuilder {
    static final Fingerprint INNER = new Fingerprint(1_000_000, "id BIGINT", "11");
    static final Fingerprint FULL = new Fingerprint(1_000_000, "id BIGINT", "22");
    static final Reply COMMITTED = committed(1.0, 200_000, 200_000, 200_000, 200_000, 200_000);
    static final Reply FAILED = failure(Reply.FAILED, "TOO_FEW_MACHINES");
    static final Reply OCCUPIED = failure(Reply.BAD_USAGE, "OUTPUT_EXISTS");
    static final Reply REFUSED = failure(Reply.REFUSED, "RESULT_TOO_LARGE");
    static final Reply KILLED = new Reply(128 + 9, "", "");

    LoggedLoads loggedLoads = new LoggedLoads(new HashMap<>(), new HashMap<>(), false, 0);
    private final List<Event> events = new ArrayList<>();

    HistoryBuilder() {
        add(new Setup("abc", 1, List.of("coordinator"), List.of("w1", "w2", "w3", "w4", "w5")));
        add(new Job(
                "calm",
                0,
                "client",
                new Request(SubmitMode.FOLDER, "calm", false, List.of(), INNER),
                span(-20, -10),
                List.of(),
                COMMITTED,
                LoggedLoads.NONE));
        add(new Read(Purpose.AUDIT, "calm", span(-9, -9), Observation.ROWS, List.of("a"), INNER, ""));
    }

    static Reply failure(int exitCode, String error) {
        return new Reply(exitCode, "{\"error\": \"%s\"}".formatted(error), "error: " + error);
    }

    static Reply committed(double reportedRatio, long... rowsOut) {
        List<String> workers = Arrays.stream(rowsOut)
                .mapToObj("{\"rows_in\": 0, \"rows_out\": %d}"::formatted)
                .toList();
        return new Reply(
                0, "{\"rows\": 1000000, \"load_ratio\": %s, \"workers\": %s}".formatted(reportedRatio, workers), "");
    }

    /** What a repeat of the command says. */
    static Reply repeated(Reply reply) {
        return new Reply(0, "{\"already_committed\": true, " + reply.lastLine().substring(1), "");
    }

    HistoryBuilder job(int from, int until, Fingerprint expected, Reply reply) {
        return job(
                from,
                until,
                new Request(SubmitMode.FOLDER, "out", false, List.of(expected.hashSum()), expected),
                reply);
    }

    /** The same command again, which finds the result of the job that gave this reply and does no work. */
    HistoryBuilder repeat(int from, int until, Fingerprint expected, Reply reply) {
        Request request = new Request(SubmitMode.FOLDER, "out", false, List.of(expected.hashSum()), expected);
        return add(new Job(
                "job" + events.size(),
                1,
                "client",
                request,
                span(from, until),
                List.of(),
                repeated(reply),
                loggedLoads));
    }

    HistoryBuilder overwrite(int from, int until, Fingerprint expected, Reply reply) {
        return job(
                from, until, new Request(SubmitMode.FOLDER, "out", true, List.of(expected.hashSum()), expected), reply);
    }

    HistoryBuilder limited(long maxRows, Reply reply) {
        return job(
                0,
                10,
                new Request(SubmitMode.FOLDER, "out", false, List.of("--max-output-rows", "" + maxRows), INNER),
                reply);
    }

    HistoryBuilder submitted(SubmitMode mode, Fingerprint expected, Reply reply) {
        return job(0, 10, new Request(mode, "out", false, List.of(), expected), reply);
    }

    /** An overwriting job of 10 s that announces one of these stages each second. */
    HistoryBuilder staged(int from, Fingerprint expected, Reply reply, String... names) {
        List<Job.Stage> stages = IntStream.range(0, names.length)
                .mapToObj(index -> new Job.Stage(names[index], 1000L * (from + index)))
                .toList();
        Request request = new Request(SubmitMode.FOLDER, "out", true, List.of(expected.hashSum()), expected);
        return add(new Job(
                "job" + events.size(), 1, "client", request, span(from, from + 10), stages, reply, loggedLoads));
    }

    /** An overwriting job whose last stage is not the commit. */
    HistoryBuilder stoppedIn(String stage, int from, int until, Reply reply) {
        List<Job.Stage> stages = List.of(new Job.Stage(stage, 1000L * (until - 1)));
        Request request = new Request(SubmitMode.FOLDER, "out", true, List.of(), FULL);
        return add(new Job("job" + events.size(), 1, "client", request, span(from, until), stages, reply, loggedLoads));
    }

    /** An overwriting job that tells of its stages, and ends 10 s after its commit. */
    HistoryBuilder racer(int from, int commitsAt, Fingerprint expected, Reply reply) {
        List<Job.Stage> stages = new ArrayList<>(List.of(new Job.Stage("profile", 1000L * from)));
        Stream.of("commit", "commit: checked", "commit: published")
                .limit(reply.committed() ? 3 : 2)
                .forEach(name -> stages.add(new Job.Stage(name, 1000L * commitsAt)));
        Request request = new Request(SubmitMode.FOLDER, "out", true, List.of(expected.hashSum()), expected);
        return add(new Job(
                        "job" + events.size(),
                        1,
                        "client",
                        request,
                        span(from, commitsAt + 10),
                        stages,
                        reply,
                        loggedLoads))
                .fault(from, commitsAt, FaultKind.LATE_RENAMES, "relay");
    }

    HistoryBuilder fault(int from, int until, FaultKind kind, String... machines) {
        return add(new Fault(kind, List.of(machines), span(from, until)));
    }

    HistoryBuilder poll(int at, Fingerprint rows, String... files) {
        return add(new Read(Purpose.POLL, "out", span(at, at), Observation.ROWS, List.of(files), rows, ""));
    }

    HistoryBuilder audit(int at, Fingerprint rows, String... files) {
        return add(new Read(Purpose.AUDIT, "out", span(at, at), Observation.ROWS, List.of(files), rows, ""));
    }

    HistoryBuilder read(int at, Purpose purpose, Observation observation) {
        return add(new Read(purpose, "out", span(at, at), observation, List.of(), null, ""));
    }

    HistoryBuilder listing(int at, String... files) {
        return add(new Read(Purpose.POLL, "out", span(at, at), Observation.UNREACHABLE, List.of(files), null, ""));
    }

    HistoryBuilder inspection(Inspection.Subject subject, String... found) {
        return add(new Inspection(subject, span(0, 0), List.of(found)));
    }

    History history() {
        return new History(events);
    }

    private HistoryBuilder job(int from, int until, Request request, Reply reply) {
        List<Job.Stage> stages = List.of(new Job.Stage("commit", 1000L * (until - 1)));
        return add(new Job("job" + events.size(), 1, "client", request, span(from, until), stages, reply, loggedLoads));
    }

    HistoryBuilder add(Event event) {
        events.add(event);
        return this;
    }

    static Span span(int fromSeconds, int untilSeconds) {
        return new Span(1000L * fromSeconds, 1000L * untilSeconds);
    }
}
