package io.evenjoin.core.placement;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The attempts of a stage that may have units, of which each task has one at most. Their units return when they fail. */
final class Claimants {
    /** How long the result of a successful attempt may be on its way, once its task has been started again. */
    private static final Duration RESULT_WAIT = Duration.ofSeconds(10);

    private final UnitLedger ledger;
    private final UnclaimedSteps unclaimed;
    private final Map<Integer, Claimant> byTask = new LinkedHashMap<>();
    private final Set<Integer> failedOnce = new HashSet<>();

    /**
     * A unit on which a second attempt has failed stays with that task. If the unit is the cause, the scheduler's limit
     * on a task's failures then ends the stage.
     */
    private final Map<Integer, Integer> suspectByTask = new HashMap<>();

    private int joining;

    Claimants(UnitLedger ledger, UnclaimedSteps unclaimed) {
        this.ledger = ledger;
        this.unclaimed = unclaimed;
    }

    Stream<Claimant> stream() {
        return byTask.values().stream();
    }

    int count() {
        return byTask.size();
    }

    /** How many of them are working on a unit. */
    int joining() {
        return joining;
    }

    /**
     * Adds an attempt, unless its task has another. The scheduler accepts one result for each task, so the second must
     * not end before the first, whose files would be lost.
     */
    boolean admit(Claimant claimant, long nowNanos) {
        Claimant first = byTask.get(claimant.task);
        if (first != null && first != claimant) {
            boolean isLost = !first.attempt.isRunning() && nowNanos - first.runningNanos > RESULT_WAIT.toNanos();
            if (first.account.isOpen() && !first.hasFailed() && !isLost) {
                first.hasTwin |= !claimant.attempt.isSpeculative();
                return false;
            }
            failed(first);
        }
        byTask.put(claimant.task, claimant);
        return true;
    }

    void removeFailed(long nowNanos) {
        for (Claimant each : List.copyOf(byTask.values())) {
            if (each.attempt.isRunning()) {
                each.runningNanos = nowNanos;
            } else if (each.hasFailed()) {
                failed(each);
            }
        }
    }

    void removeTask(int task) {
        Optional.ofNullable(byTask.get(task)).ifPresent(this::remove);
        takeSuspect(task).ifPresent(unclaimed::addFirst);
    }

    Optional<Integer> takeSuspect(int task) {
        return Optional.ofNullable(suspectByTask.remove(task));
    }

    /** Records the unit that an attempt is working on, if any. */
    void setJoining(Claimant claimant, Optional<Integer> unit) {
        joining += (unit.isPresent() ? 1 : 0) - (claimant.joining.isPresent() ? 1 : 0);
        claimant.joining = unit;
        claimant.account.isJoining = unit.isPresent();
    }

    void returnAhead(Claimant claimant) {
        claimant.ahead.filter(unclaimed::isSetAside).ifPresent(unit -> {
            unclaimed.remove(unit);
            unclaimed.addFirst(unit);
        });
        claimant.ahead = Optional.empty();
    }

    private void failed(Claimant claimant) {
        Optional<Integer> last = claimant.joining.filter(
                unit -> claimant.account.isOpen() && !claimant.account.isBackup() && !claimant.account.hasBackups());
        remove(claimant);
        last.filter(unit -> !failedOnce.add(unit)).ifPresent(unit -> {
            unclaimed.remove(unit);
            suspectByTask.put(claimant.task, unit);
        });
    }

    private void remove(Claimant claimant) {
        setJoining(claimant, Optional.empty());
        returnAhead(claimant);
        ledger.fail(claimant.account);
        byTask.remove(claimant.task);
    }
}
