package io.evenjoin.harness.faults.history;

import java.util.List;

/**
 * One execution of a statement, from submit to exit. The executions of an episode have the same statement.
 *
 * @param answer the rows that it printed
 */
public record Execution(
        int episode,
        String statement,
        SqlRequest request,
        Span span,
        List<Job.Stage> stages,
        Reply reply,
        Fingerprint answer,
        LoggedLoads loggedLoads)
        implements Event {
    /** The machine of every statement's driver. */
    public static final String CLIENT = "client-0";

    /** Begins each line of a physical plan in the reply's message. */
    public static final String PLAN = "plan: ";

    /** Begins each line that tells what Spark did about a fault. */
    public static final String REACTION = "spark: ";

    /** The reaction when Spark computes lost map output again. */
    public static final String RERUN = "stage run again";

    public String out() {
        return request.out();
    }

    public Frontend frontend() {
        return request.frontend();
    }

    public boolean finished() {
        return reply.committed();
    }

    /** Whether its plan had our join in the end. */
    public boolean joinedByUs() {
        return lines(PLAN).stream().anyMatch(line -> line.matches("\\(\\d+\\) EvenJoin.*"));
    }

    public boolean writtenByUs() {
        return lines(PLAN).stream().anyMatch(line -> line.matches("\\(\\d+\\) EvenJoinWrite.*"));
    }

    /** The lines of the reply's message that begin with {@code prefix}, without it. */
    public List<String> lines(String prefix) {
        return reply.message()
                .lines()
                .filter(line -> line.startsWith(prefix))
                .map(line -> line.substring(prefix.length()))
                .toList();
    }
}
