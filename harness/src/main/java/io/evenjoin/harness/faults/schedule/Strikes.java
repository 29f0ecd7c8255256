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
import static io.evenjoin.harness.faults.schedule.Strike.LASTING;

import io.evenjoin.harness.faults.history.FaultKind;
import io.evenjoin.harness.faults.history.Setup;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** Draws the faults of a scenario. */
record Strikes(Dice dice, Setup setup, List<String> clients) {
    private static final List<FaultKind> OUTAGES =
            List.of(KILL, FREEZE, POWER_LOSS, PARTITION, DEAFEN, MUTE, PARTITION_PEERS);
    private static final List<FaultKind> LINK_FAULTS = List.of(FaultKind.CUT_LINKS, FaultKind.FLAP_LINKS);
    private static final List<Moment> WHILE_JOINING = List.copyOf(EnumSet.range(Moment.PROFILE, Moment.COMMIT));
    private static final List<Moment> WHILE_COMMITTING =
            List.copyOf(EnumSet.range(Moment.COMMIT, Moment.FOURTH_COMMIT_STEP));

    List<Strike> draw(Scenario scenario) {
        int minority = (setup.workers().size() - 1) / 2;
        return switch (scenario) {
            case CALM, OUTSIDE -> List.of();
            case MINORITY -> List.of(onWorkers(dice.oneOf(OUTAGES), workers(dice.between(1, minority))));
            case STAGGERED ->
                workers(minority).stream()
                        .map(worker -> onWorkers(dice.oneOf(OUTAGES), List.of(worker)))
                        .toList();
            case EMPTY_DISK -> List.of(onWorkers(WIPE, workers(1)));
            case FULL_DISK -> List.of(onWorkers(FILL_DISK, workers(dice.between(1, minority))));
            case HUNG_DISK -> List.of(onWorkers(FaultKind.HANG_DISK, workers(dice.between(1, minority))));
            case RESTORED_DISK ->
                List.of(
                        setup.coordinators().size() > 1
                                ? nearCommit(FaultKind.OLD_DISK, anyCoordinator(), anyHold())
                                : onWorkers(FaultKind.OLD_DISK, workers(1)));
            case SLOW_WORKERS ->
                List.of(new Strike(
                        FaultKind.SLOW,
                        workers(dice.between(minority + 1, setup.workers().size() - 1)),
                        Moment.PROFILE,
                        Duration.ZERO,
                        LASTING));
            case STANDSTILL -> List.of(standstill());
            case DRIVER ->
                List.of(nearCommit(
                        dice.oneOf(List.of(KILL, KILL, TERMINATE, FREEZE, PARTITION, DEAFEN)),
                        clients.get(0),
                        anyHold()));
            case COORDINATOR -> List.of(onCoordinator());
            case MAJORITY -> List.of(onMajority(minority, LASTING));
            case BRIEF_MAJORITY -> List.of(onMajority(minority, briefHold()));
            case BLACKOUT -> blackout();
            case OVERWRITE_RACE -> race();
            case BROKEN_LINKS ->
                List.of(aroundShuffle(dice.oneOf(LINK_FAULTS), workers(dice.oneIn(3) ? Math.min(2, minority) : 1)));
            case STRAGGLER -> straggler(minority);
            case SECOND_ROUND -> List.of(betweenRounds(workers(dice.between(1, minority))));
            case HIDDEN_INPUT -> List.of(onHolders());
        };
    }

    private Strike onWorkers(FaultKind kind, List<String> workers) {
        Moment moment = dice.oneIn(8) ? Moment.START : dice.oneOf(WHILE_JOINING);
        return new Strike(kind, workers, moment, delayInto(moment), anyHold());
    }

    private Strike onMajority(int minority, Duration hold) {
        return new Strike(
                dice.oneOf(List.of(KILL, FREEZE, PARTITION)),
                workers(dice.between(minority + 1, setup.workers().size())),
                dice.oneOf(List.of(Moment.PROFILE, Moment.ROUTE, Moment.JOIN)),
                Duration.ZERO,
                hold);
    }

    /** A lone coordinator has to come back, and with its disk. One of three need not. */
    private Strike onCoordinator() {
        String coordinator = anyCoordinator();
        return setup.coordinators().size() == 1
                ? nearCommit(dice.oneOf(List.of(KILL, POWER_LOSS, FREEZE, PARTITION)), coordinator, briefHold())
                : nearCommit(dice.oneOf(List.of(KILL, POWER_LOSS, FREEZE, PARTITION, WIPE)), coordinator, anyHold());
    }

    private String anyCoordinator() {
        return dice.oneOf(List.of(
                Strike.ACTIVE + "name-node",
                Strike.ACTIVE + "name-node",
                Strike.ACTIVE + "master",
                dice.oneOf(setup.coordinators())));
    }

    private Strike standstill() {
        List<String> all = Stream.of(setup.coordinators(), setup.workers(), clients)
                .flatMap(List::stream)
                .toList();
        Moment moment = dice.oneOf(WHILE_JOINING);
        return new Strike(FaultKind.PAUSE, all, moment, delayInto(moment), Duration.ofSeconds(dice.between(20, 70)));
    }

    private Strike nearCommit(FaultKind kind, String machine, Duration hold) {
        Moment moment = dice.oneOf(dice.oneIn(4) ? WHILE_JOINING : WHILE_COMMITTING);
        return new Strike(kind, List.of(machine), moment, delayInto(moment), hold);
    }

    private List<Strike> blackout() {
        List<String> wiped = workers(1);
        List<String> others = Stream.concat(setup.coordinators().stream(), setup.workers().stream())
                .filter(machine -> !wiped.contains(machine))
                .toList();
        return List.of(
                new Strike(POWER_LOSS, others, Moment.DONE, Duration.ZERO, Duration.ofSeconds(1)),
                new Strike(WIPE, wiped, Moment.DONE, Duration.ZERO, Duration.ofSeconds(1)));
    }

    private List<Strike> race() {
        Strike late = new Strike(FaultKind.LATE_RENAMES, List.of(Strike.RELAY), Moment.START, Duration.ZERO, LASTING);
        return dice.oneIn(3) ? List.of(late, nearCommit(KILL, clients.get(0), Duration.ZERO)) : List.of(late);
    }

    private Strike aroundShuffle(FaultKind kind, List<String> workers) {
        Moment moment = dice.oneOf(List.of(Moment.PROFILE, Moment.ROUTE, Moment.ROUTE, Moment.JOIN));
        return new Strike(kind, workers, moment, delayInto(moment).dividedBy(2), LASTING);
    }

    private List<Strike> straggler(int minority) {
        List<String> two = workers(2);
        Strike crawl = aroundShuffle(FaultKind.CRAWL, two.subList(0, 1));
        return minority > 1 && dice.oneIn(3)
                ? List.of(crawl, onWorkers(dice.oneOf(OUTAGES), two.subList(1, 2)))
                : List.of(crawl);
    }

    private Strike betweenRounds(List<String> workers) {
        FaultKind kind = dice.oneOf(dice.oneIn(3) ? LINK_FAULTS : OUTAGES);
        Moment moment = dice.oneIn(3) ? Moment.JOIN : Moment.NEXT_ROUND;
        return new Strike(kind, workers, moment, delayInto(moment), anyHold());
    }

    /** They are back, and restarted, within the minute that a job waits for its input. */
    private Strike onHolders() {
        return new Strike(
                dice.oneOf(List.of(KILL, FREEZE, POWER_LOSS, PARTITION)),
                List.of(Strike.HOLDERS),
                dice.oneOf(List.of(Moment.START, Moment.PROFILE, Moment.PROFILE)),
                Duration.ZERO,
                Duration.ofSeconds(dice.between(15, 30)));
    }

    private List<String> workers(int count) {
        return dice.some(count, setup.workers());
    }

    /** Anywhere in the stage, going by how long each takes on the small tables. */
    private Duration delayInto(Moment moment) {
        int mostMillis = switch (moment) {
            case START -> 8000;
            case PROFILE, ROUTE, JOIN, CONSUME, HALFWAY -> 2000;
            case NEXT_ROUND, PAD -> 300;
            case COMMIT, SECOND_COMMIT_STEP -> 200;
            case THIRD_COMMIT_STEP, FOURTH_COMMIT_STEP, DONE -> 20;
        };
        return Duration.ofMillis(dice.oneIn(3) ? 0 : dice.between(0, mostMillis));
    }

    private Duration anyHold() {
        return dice.oneIn(3) ? briefHold() : LASTING;
    }

    private Duration briefHold() {
        return Duration.ofSeconds(dice.between(1, 30));
    }
}
