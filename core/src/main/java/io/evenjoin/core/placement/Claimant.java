package io.evenjoin.core.placement;

import java.util.Optional;

/** What {@link StageClaims} knows of one attempt that has claimed. */
final class Claimant {
    final int task;
    final TaskAttempt attempt;
    final Worker executor;
    final UnitLedger.Account account;
    final long startNanos;

    /** When it last got or finished a unit. */
    long sinceNanos;

    /** When its last claim came. */
    long heardNanos;

    /** When the scheduler last had it as running. */
    long runningNanos;

    int replies;
    Claim.Reply lastReply;
    Optional<Integer> joining = Optional.empty();
    Optional<Integer> ahead = Optional.empty();

    /** The step that all its units are from, or null before the first. */
    UnclaimedUnits step;
    /** The planned load of its units, and how much of a full task they make. */
    double load;

    double size;

    /** Whether another attempt of its task is waiting for it to end. */
    boolean hasTwin;

    Claimant(Claim first, TaskAttempt attempt, long nowNanos) {
        task = first.task();
        this.attempt = attempt;
        executor = attempt.executor();
        account = new UnitLedger.Account(first.attempt(), executor);
        startNanos = nowNanos;
        sinceNanos = nowNanos;
        runningNanos = nowNanos;
    }

    boolean isWorking() {
        return !account.isEmpty() && !(lastReply instanceof Claim.Wait);
    }

    /** Whether it has been given a unit, even if it has lost that since. */
    boolean hasBegun() {
        return step != null;
    }

    boolean hasFailed() {
        return !attempt.isRunning() && !attempt.hasSucceeded();
    }
}
