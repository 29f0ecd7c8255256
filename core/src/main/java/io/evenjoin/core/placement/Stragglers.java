package io.evenjoin.core.placement;

import io.evenjoin.core.placement.UnitLedger.Account;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.Set;

/** The attempts that were overdue at the last look, whose units are to run on other workers too. */
final class Stragglers {
    private final UnitLedger ledger;
    private final Queue<Account> overdue = new ArrayDeque<>();
    private final Set<Worker> slowExecutors = new HashSet<>();

    Stragglers(UnitLedger ledger) {
        this.ledger = ledger;
    }

    void set(List<Claimant> attempts, Set<Worker> executorsUp) {
        overdue.clear();
        slowExecutors.clear();
        attempts.forEach(each -> slowExecutors.add(each.executor));
        if (!slowExecutors.containsAll(executorsUp)) {
            attempts.forEach(each -> overdue.add(each.account));
        }
    }

    boolean isSlow(Worker executor) {
        return slowExecutors.contains(executor);
    }

    OptionalInt nextToCopy() {
        while (!overdue.isEmpty() && ledger.nextToCopy(overdue.element()).isEmpty()) {
            overdue.remove();
        }
        return overdue.isEmpty() ? OptionalInt.empty() : ledger.nextToCopy(overdue.element());
    }

    int unitsToCopy() {
        return (int) overdue.stream().flatMapToInt(ledger::uncopied).count();
    }
}
