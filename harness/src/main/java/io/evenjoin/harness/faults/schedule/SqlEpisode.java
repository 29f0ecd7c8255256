package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.Frontend;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A statement, and its executions one after another. The clusters are healthy before and after each. */
public record SqlEpisode(
        int number,
        SqlScenario scenario,
        Sql sql,
        Map<String, String> settings,
        List<Run> runs,
        Optional<Crash> crash) {
    /**
     * The driver of the only run is killed, and {@code next} is then executed.
     *
     * @param rename which of its renames of visible files is the first that does not happen, counted from 1
     */
    public record Crash(int rename, Sql next) {}

    public record Run(Frontend frontend, List<PlannedFault> plannedFaults) {}

    /** The same episode with an as-of join, unless it has a crash, whose statements must agree. */
    public SqlEpisode asOf() {
        return crash.isPresent() ? this : new SqlEpisode(number, scenario, sql.asOf(), settings, runs, crash);
    }

    public SqlEpisode withoutControl() {
        return new SqlEpisode(
                number,
                scenario,
                sql,
                settings,
                runs.stream().filter(run -> run.frontend() != Frontend.CONTROL).toList(),
                crash);
    }

    @Override
    public String toString() {
        return "episode %d, %s: %s".formatted(number, scenario, sql);
    }
}
