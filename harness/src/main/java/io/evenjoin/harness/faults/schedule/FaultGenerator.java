package io.evenjoin.harness.faults.schedule;

import static io.evenjoin.harness.faults.history.FaultKind.DEAFEN;
import static io.evenjoin.harness.faults.history.FaultKind.FILL_DISK;
import static io.evenjoin.harness.faults.history.FaultKind.FREEZE;
import static io.evenjoin.harness.faults.history.FaultKind.KILL;
import static io.evenjoin.harness.faults.history.FaultKind.MUTE;
import static io.evenjoin.harness.faults.history.FaultKind.PARTITION;
import static io.evenjoin.harness.faults.history.FaultKind.PARTITION_PEERS;
import static io.evenjoin.harness.faults.history.FaultKind.POWER_LOSS;
import static io.evenjoin.harness.faults.history.FaultKind.TERMINATE;
import static io.evenjoin.harness.faults.history.FaultKind.WIPE;
import static io.evenjoin.harness.faults.schedule.PlannedFault.LASTING;

import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Setup;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** Draws the faults of a scenario. */
record FaultGenerator(RandomChoices random, Setup setup, List<String> clients) {
    private static final List<FaultKind> OUTAGES =
            List.of(KILL, FREEZE, POWER_LOSS, PARTITION, DEAFEN, MUTE, PARTITION_PEERS);
    private static final List<FaultKind> LINK_FAULTS = List.of(FaultKind.CUT_LINKS, FaultKind.FLAP_LINKS);
    private static final List<InjectionPoint> WHILE_JOINING =
            List.copyOf(EnumSet.range(InjectionPoint.PROFILE, InjectionPoint.COMMIT));
    private static final List<InjectionPoint> WHILE_COMMITTING =
            List.copyOf(EnumSet.range(InjectionPoint.COMMIT, InjectionPoint.FOURTH_COMMIT_STEP));

    List<PlannedFault> draw(Scenario scenario) {
        int minority = (setup.workers().size() - 1) / 2;
        return switch (scenario) {
            case CALM, OUTSIDE -> List.of();
            case MINORITY, AS_OF -> List.of(onWorkers(random.oneOf(OUTAGES), workers(random.between(1, minority))));
            case STAGGERED ->
                workers(minority).stream()
                        .map(worker -> onWorkers(random.oneOf(OUTAGES), List.of(worker)))
                        .toList();
            case EMPTY_DISK -> List.of(onWorkers(WIPE, workers(1)));
            case FULL_DISK -> List.of(onWorkers(FILL_DISK, workers(random.between(1, minority))));
            case HUNG_DISK -> List.of(onWorkers(FaultKind.HANG_DISK, workers(random.between(1, minority))));
            case RESTORED_DISK ->
                List.of(
                        setup.coordinators().size() > 1
                                ? nearCommit(FaultKind.OLD_DISK, anyCoordinator(), anyHold())
                                : onWorkers(FaultKind.OLD_DISK, workers(1)));
            case SLOW_WORKERS ->
                List.of(new PlannedFault(
                        FaultKind.SLOW,
                        workers(random.between(minority + 1, setup.workers().size() - 1)),
                        InjectionPoint.PROFILE,
                        Duration.ZERO,
                        LASTING));
            case STANDSTILL -> List.of(standstill());
            case DRIVER ->
                List.of(nearCommit(
                        random.oneOf(List.of(KILL, KILL, TERMINATE, FREEZE, PARTITION, DEAFEN)),
                        clients.get(0),
                        anyHold()));
            case SECOND_DRIVER, TAKEOVER -> List.of(onWritingDriver());
            case COORDINATOR -> List.of(onCoordinator());
            case MAJORITY -> List.of(onMajority(minority, LASTING));
            case BRIEF_MAJORITY -> List.of(onMajority(minority, briefHold()));
            case BLACKOUT -> blackout();
            case OVERWRITE_RACE -> race();
            case BROKEN_LINKS ->
                List.of(aroundShuffle(random.oneOf(LINK_FAULTS), workers(random.oneIn(3) ? Math.min(2, minority) : 1)));
            case STRAGGLER -> straggler(minority);
            case SECOND_ROUND -> List.of(betweenRounds(workers(random.between(1, minority))));
            case HIDDEN_INPUT -> List.of(onHolders());
            case SHARING -> draw(random.oneIn(3) ? Scenario.DRIVER : Scenario.MINORITY);
        };
    }

    private PlannedFault onWorkers(FaultKind kind, List<String> workers) {
        InjectionPoint point = random.oneIn(8) ? InjectionPoint.START : random.oneOf(WHILE_JOINING);
        return new PlannedFault(kind, workers, point, delayInto(point), anyHold());
    }

    private PlannedFault onMajority(int minority, Duration hold) {
        return new PlannedFault(
                random.oneOf(List.of(KILL, FREEZE, PARTITION)),
                workers(random.between(minority + 1, setup.workers().size())),
                random.oneOf(List.of(InjectionPoint.PROFILE, InjectionPoint.ROUTE, InjectionPoint.JOIN)),
                Duration.ZERO,
                hold);
    }

    /** A lone coordinator has to come back, and with its disk. One of three need not. */
    private PlannedFault onCoordinator() {
        String coordinator = anyCoordinator();
        return setup.coordinators().size() == 1
                ? nearCommit(random.oneOf(List.of(KILL, POWER_LOSS, FREEZE, PARTITION)), coordinator, briefHold())
                : nearCommit(random.oneOf(List.of(KILL, POWER_LOSS, FREEZE, PARTITION, WIPE)), coordinator, anyHold());
    }

    private String anyCoordinator() {
        return random.oneOf(List.of(
                PlannedFault.ACTIVE + "name-node",
                PlannedFault.ACTIVE + "name-node",
                PlannedFault.ACTIVE + "master",
                random.oneOf(setup.coordinators())));
    }

    private PlannedFault standstill() {
        List<String> all = Stream.of(setup.coordinators(), setup.workers(), clients)
                .flatMap(List::stream)
                .toList();
        InjectionPoint point = random.oneOf(WHILE_JOINING);
        return new PlannedFault(
                FaultKind.PAUSE, all, point, delayInto(point), Duration.ofSeconds(random.between(20, 70)));
    }

    private PlannedFault nearCommit(FaultKind kind, String machine, Duration hold) {
        InjectionPoint point = random.oneOf(random.oneIn(4) ? WHILE_JOINING : WHILE_COMMITTING);
        return new PlannedFault(kind, List.of(machine), point, delayInto(point), hold);
    }

    private PlannedFault onWritingDriver() {
        InjectionPoint point = random.oneOf(List.of(InjectionPoint.JOIN, InjectionPoint.JOIN, InjectionPoint.COMMIT));
        Duration delay = point == InjectionPoint.JOIN ? Duration.ofMillis(random.between(500, 4000)) : Duration.ZERO;
        // Its lease lasts a minute.
        Duration hold = random.oneIn(2) ? Duration.ofSeconds(random.between(60, 90)) : LASTING;
        return new PlannedFault(
                random.oneOf(List.of(KILL, FREEZE, PARTITION)), clients.subList(0, 1), point, delay, hold);
    }

    private List<PlannedFault> blackout() {
        List<String> wiped = workers(1);
        List<String> others = Stream.concat(setup.coordinators().stream(), setup.workers().stream())
                .filter(machine -> !wiped.contains(machine))
                .toList();
        return List.of(
                new PlannedFault(POWER_LOSS, others, InjectionPoint.DONE, Duration.ZERO, Duration.ofSeconds(1)),
                new PlannedFault(WIPE, wiped, InjectionPoint.DONE, Duration.ZERO, Duration.ofSeconds(1)));
    }

    private List<PlannedFault> race() {
        PlannedFault late = new PlannedFault(
                FaultKind.LATE_RENAMES,
                List.of(PlannedFault.NAME_NODE_PROXY),
                InjectionPoint.START,
                Duration.ZERO,
                LASTING);
        return random.oneIn(3) ? List.of(late, nearCommit(KILL, clients.get(0), Duration.ZERO)) : List.of(late);
    }

    private PlannedFault aroundShuffle(FaultKind kind, List<String> workers) {
        InjectionPoint point = random.oneOf(
                List.of(InjectionPoint.PROFILE, InjectionPoint.ROUTE, InjectionPoint.ROUTE, InjectionPoint.JOIN));
        return new PlannedFault(kind, workers, point, delayInto(point).dividedBy(2), LASTING);
    }

    private List<PlannedFault> straggler(int minority) {
        List<String> two = workers(2);
        PlannedFault crawl = aroundShuffle(FaultKind.CRAWL, two.subList(0, 1));
        return minority > 1 && random.oneIn(3)
                ? List.of(crawl, onWorkers(random.oneOf(OUTAGES), two.subList(1, 2)))
                : List.of(crawl);
    }

    private PlannedFault betweenRounds(List<String> workers) {
        FaultKind kind = random.oneOf(random.oneIn(3) ? LINK_FAULTS : OUTAGES);
        InjectionPoint point = random.oneIn(3) ? InjectionPoint.JOIN : InjectionPoint.NEXT_ROUND;
        return new PlannedFault(kind, workers, point, delayInto(point), anyHold());
    }

    /** They are back, and restarted, within the minute that a job waits for its input. */
    private PlannedFault onHolders() {
        return new PlannedFault(
                random.oneOf(List.of(KILL, FREEZE, POWER_LOSS, PARTITION)),
                List.of(PlannedFault.HOLDERS),
                random.oneOf(List.of(InjectionPoint.START, InjectionPoint.PROFILE, InjectionPoint.PROFILE)),
                Duration.ZERO,
                Duration.ofSeconds(random.between(15, 30)));
    }

    private List<String> workers(int count) {
        return random.some(count, setup.workers());
    }

    /** A delay that falls anywhere in the stage, going by how long each takes on the small tables. */
    private Duration delayInto(InjectionPoint point) {
        int mostMillis = switch (point) {
            case START -> 8000;
            case PROFILE, ROUTE, JOIN, CONSUME, HALFWAY -> 2000;
            case NEXT_ROUND, PAD -> 300;
            case COMMIT, SECOND_COMMIT_STEP -> 200;
            case THIRD_COMMIT_STEP, FOURTH_COMMIT_STEP, DONE -> 20;
        };
        return Duration.ofMillis(random.oneIn(3) ? 0 : random.between(0, mostMillis));
    }

    private Duration anyHold() {
        return random.oneIn(3) ? briefHold() : LASTING;
    }

    private Duration briefHold() {
        return Duration.ofSeconds(random.between(1, 30));
    }
}
