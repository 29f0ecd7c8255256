package io.evenjoin.core.placement;

import io.evenjoin.core.placement.UnitLedger.Account;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;

/**
 * The attempts that were overdue at the last look, whose units run on other workers too once no others are left. A unit has
 * one copy at most, so a backup that hangs is given up, if some executor is left to take its place.
 */
final class Stragglers {
    private final UnitLedger ledger;
    private final UnclaimedSteps unclaimed;
    private final Queue<Account> overdue = new ArrayDeque<>();
    private final Set<Worker> slowExecutors = new HashSet<>();
    private final HangWait wait;
    private boolean areFew;
    private int hungInUnit;

    Stragglers(UnitLedger ledger, UnclaimedSteps unclaimed, HangWait wait) {
        this.wait = wait;
        this.unclaimed = unclaimed;
        this.ledger = ledger;
    }

    void set(List<Claimant> attempts, Set<Worker> executorsUp, long nowNanos) {
        overdue.clear();
        slowExecutors.clear();
        attempts.forEach(each -> slowExecutors.add(each.executor));
        areFew = HangWait.areFew(slowExecutors.size(), executorsUp.size());
        hungInUnit = 0;
        if (slowExecutors.containsAll(executorsUp)) {
            return;
        }
        for (Claimant each : attempts) {
            Account account = each.account;
            Duration unheard = Duration.ofNanos(nowNanos - each.heardNanos);
            hungInUnit += wait.isOver(unheard) && each.joining.isPresent() ? 1 : 0;
            if (!account.isBackup()) {
                overdue.add(account);
            } else if (account.isOpen()
                    && wait.afterCopies(account.hungRounds()).isOver(unheard)) {
                ledger.failHung(account);
            }
        }
    }

    /** How many attempts hang in a unit. They will take no other. */
    int hungInUnit() {
        return hungInUnit;
    }

    boolean isSlow(Worker executor) {
        return slowExecutors.contains(executor);
    }

    /** Whether the others should not wait for this executor, since they can keep the bound without it. */
    boolean isPassedOver(Worker executor) {
        return areFew && isSlow(executor);
    }

    OptionalInt nextToCopy() {
        while (!overdue.isEmpty() && ledger.nextToCopy(overdue.element()).isEmpty()) {
            overdue.remove();
        }
        return overdue.isEmpty() ? OptionalInt.empty() : ledger.nextToCopy(overdue.element());
    }

    int unitsToCopy() {
        return unclaimed.count() > 0
                ? 0
                : (int) overdue.stream().flatMapToInt(ledger::uncopied).count();
    }
}
