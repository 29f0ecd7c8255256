package io.evenjoin.core.report;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToDoubleFunction;

/** A job's time from its beginning to its commit. Between two phases, the driver plans the next. */
public record Phases(List<Phase> all) {
    private static final String START = "start";
    private static final String COMMIT = "commit";

    /** Has only the stages if none of them was measured, since then it is not known when the job began. */
    public static Phases of(List<StageSpan> stages, Instant committedAt) {
        List<Phase> phases = new ArrayList<>(stages.stream().map(Phase::of).toList());
        Optional<Instant> beganAt = stages.stream()
                .flatMap(stage ->
                        stage.times().map(times -> times.startedAt().minusMillis(stage.startMillis())).stream())
                .findFirst();
        if (beganAt.isPresent()) {
            long joined = stages.get(stages.size() - 1).endMillis();
            long committed = Duration.between(beganAt.get(), committedAt).toMillis();
            phases.add(0, Phase.ofDriver(START, 0, stages.get(0).startMillis()));
            phases.add(Phase.ofDriver(COMMIT, joined, Math.max(joined, committed)));
        }
        return new Phases(List.copyOf(phases));
    }

    public long totalMillis() {
        return all.stream().mapToLong(Phase::last).max().orElse(0);
    }

    public boolean areMeasured() {
        return all.stream().anyMatch(phase -> phase.times().isPresent());
    }

    /** The total time and its largest cause. */
    public String sentence() {
        String total = Units.seconds(Duration.ofMillis(totalMillis()));
        if (!areMeasured()) {
            return "The join's stages took " + total + ".";
        }
        Map.Entry<String, Double> main = causes().entrySet().iterator().next();
        return "The job took %s, of which the largest part, %s, went to %s."
                .formatted(total, Units.percent(main.getValue() / (double) Math.max(1, totalMillis())), main.getKey());
    }

    /**
     * Divides the total time among its causes, in milliseconds, the largest first. Up to its 90%, a stage's time is
     * divided as its cores' time was.
     */
    public Map<String, Double> causes() {
        Map<String, Double> causes = new LinkedHashMap<>();
        for (Activity activity : Activity.values()) {
            add(
                    causes,
                    activity.phrase(),
                    phase -> phase.times()
                            .map(times -> times.share(activity) * (double) (phase.ninety() - phase.start()))
                            .orElse(0.0));
        }
        add(causes, "waiting for the last machines", phase -> (double) (phase.last() - phase.ninety()));
        for (Phase phase : all) {
            if (phase.stage().isEmpty()) {
                String cause = phase.name().equals(START) ? "the start, before the first stage" : "the commit";
                causes.put(cause, (double) (phase.last() - phase.start()));
            }
        }
        double known = causes.values().stream().mapToDouble(Double::doubleValue).sum();
        causes.put("the driver's work between stages", Math.max(0, (double) totalMillis() - known));
        Map<String, Double> largestFirst = new LinkedHashMap<>();
        causes.entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .forEach(cause -> largestFirst.put(cause.getKey(), cause.getValue()));
        return largestFirst;
    }

    private void add(Map<String, Double> causes, String cause, ToDoubleFunction<Phase> millis) {
        all.stream()
                .max(Comparator.comparingDouble(millis))
                .ifPresent(most -> causes.put(
                        cause + ", chiefly in " + most.name(),
                        all.stream().mapToDouble(millis).sum()));
    }
}
