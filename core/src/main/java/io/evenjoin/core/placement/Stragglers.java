package io.evenjoin.core.placement;

import io.evenjoin.core.placement.UnitLedger.Account;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;

/** The attempts that were overdue at the last look, whose units run on other workers too once no others are left. */
final class Stragglers {
    private final UnitLedger ledger;
    private final UnclaimedSteps unclaimed;
    private final Queue<Account> overdue = new ArrayDeque<>();
    private final Set<Worker> slowExecutors = new HashSet<>();
    private boolean areFew;

    Stragglers(UnitLedger ledger, UnclaimedSteps unclaimed) {
        this.unclaimed = unclaimed;
        this.ledger = ledger;
    }

    void set(List<Claimant> attempts, Set<Worker> executorsUp) {
        overdue.clear();
        slowExecutors.clear();
        attempts.forEach(each -> slowExecutors.add(each.executor));
        areFew = 2 * slowExecutors.size() < Math.max(3, executorsUp.size());
        if (!slowExecutors.containsAll(executorsUp)) {
            attempts.forEach(each -> overdue.add(each.account));
        }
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
