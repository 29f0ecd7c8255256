package io.evenjoin.harness.faults.history;

import java.util.List;
import java.util.Optional;

/**
 * One run of {@code evenjoin join}, from submit to exit.
 *
 * @param loggedLoads none unless the command line ran it
 */
public record Job(
        String name,
        int episode,
        String client,
        Request request,
        Span span,
        List<Stage> stages,
        Reply reply,
        LoggedLoads loggedLoads)
        implements Event {
    public Job {
        loggedLoads = loggedLoads == null ? LoggedLoads.NONE : loggedLoads;
    }

    /** A stage that the job announced on stderr. */
    public record Stage(String name, long atMillis) {
        public static String at(List<Stage> stages, long millis) {
            return stages.stream()
                    .filter(stage -> stage.atMillis() <= millis)
                    .map(Stage::name)
                    .reduce("start", (earlier, later) -> later);
        }
    }

    public String out() {
        return request.out();
    }

    public SubmitMode mode() {
        return request.mode();
    }

    /** Whether the job said that its result is there to be read. */
    public boolean stored() {
        return reply.committed() && mode() != SubmitMode.REPORT;
    }

    public Optional<Long> startOf(String stageName) {
        return stages.stream()
                .filter(stage -> stage.name().equals(stageName))
                .map(Stage::atMillis)
                .findFirst();
    }

    /** A job that starts over announces its stages again. */
    public Optional<Long> lastStartOf(String stageName) {
        return stages.stream()
                .filter(stage -> stage.name().equals(stageName))
                .map(Stage::atMillis)
                .max(Long::compare);
    }

    public String stageAt(long millis) {
        return Stage.at(stages, millis);
    }
}
