package io.evenjoin.harness.faults.schedule;

import java.util.List;

/** Jobs that run side by side, and the faults aimed at the first of them. The cluster is healthy before and after. */
public record Episode(
        int number,
        Scenario scenario,
        List<Submission> submissions,
        List<PlannedFault> plannedFaults,
        boolean repeated) {
    public List<String> outs() {
        return submissions.stream()
                .flatMap(submission -> submission.outs().stream())
                .distinct()
                .toList();
    }

    @Override
    public String toString() {
        return "episode %d, %s: %s %s".formatted(number, scenario, submissions, plannedFaults);
    }
}
