package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.Frontend;
import java.util.List;
import java.util.Map;

/** A statement, and its executions one after another. The clusters are whole before and after each. */
public record SqlEpisode(int number, SqlScenario scenario, Sql sql, Map<String, String> settings, List<Run> runs) {
    public record Run(Frontend frontend, List<PlannedFault> plannedFaults) {}

    @Override
    public String toString() {
        return "episode %d, %s: %s".formatted(number, scenario, sql);
    }
}
