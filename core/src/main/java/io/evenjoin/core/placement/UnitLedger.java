package io.evenjoin.core.placement;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Records which attempt owns each unit of a stage, and decides whose files count. An attempt's files hold all its
 * units, so they count only if it still owns every one of them when its result arrives.
 *
 * <p>A <i>backup</i> is an attempt that has only copies of one slow attempt's units. Its files wait for the outcome of
 * the race, so that a quick copy of a small unit does not undo a large one that is nearly done.
 *
 * <pre>
 *   slow attempt   [ 3 | 8 | 14 ...              if this finishes first, it counts and the backups do not
 *   backup                     [ 14 ]            once all three copies are finished, or if the slow attempt fails,
 *   backup                     [ 8 | 3 ]         the backups own their units
 * </pre>
 */
final class UnitLedger {
    private final Account[] owners;
    private final Account[] copiers;
    private final Listener listener;
    private final List<Long> winners = new ArrayList<>();
    private int committedUnits;

    interface Listener {
        /** The unit no longer counts towards this executor's load. */
        void released(Worker executor, int unit);

        /** The unit has no owner any more, and must run again. */
        void returned(int unit);
    }

    private enum State {
        OPEN,
        /** A backup whose result has arrived while the race goes on. */
        FINISHED,
        COMMITTED,
        DISCARDED
    }

    /** The units of one attempt, in the order in which it got them. */
    static final class Account {
        private final long attempt;
        private final Worker executor;
        private final List<Integer> units = new ArrayList<>();
        private final List<Account> backups = new ArrayList<>();
        private State state = State.OPEN;

        /** Null unless this is a backup. */
        private Account original;

        /** How many times in a row its backups have hung. For a backup, how often that was when it began. */
        private int hungRounds;

        /** Whether it is still working on its last unit. */
        boolean isJoining;

        Account(long attempt, Worker executor) {
            this.attempt = attempt;
            this.executor = executor;
        }

        boolean isOpen() {
            return state == State.OPEN;
        }

        boolean isEmpty() {
            return units.isEmpty();
        }

        boolean isBackup() {
            return original != null;
        }

        boolean hasBackups() {
            return !backups.isEmpty();
        }

        int hungRounds() {
            return hungRounds;
        }

        Account original() {
            return original;
        }
    }

    UnitLedger(int units, Listener listener) {
        owners = new Account[units];
        copiers = new Account[units];
        this.listener = listener;
    }

    void give(Account account, int unit) {
        require(owners[unit] == null && account.isOpen() && !account.isBackup(), account, "may not own unit " + unit);
        owners[unit] = account;
        account.units.add(unit);
    }

    /** Returns the attempt's units that have no copy, latest first. */
    IntStream uncopied(Account original) {
        int count = original.isOpen() && !original.isBackup() ? original.units.size() : 0;
        return IntStream.range(0, count)
                .map(index -> original.units.get(count - 1 - index))
                .filter(unit -> copiers[unit] == null);
    }

    OptionalInt nextToCopy(Account original) {
        return uncopied(original).findFirst();
    }

    /** Whether the backups have joined all of an attempt's units, and need only close their files. */
    boolean isOvertaken(Account original) {
        return nextToCopy(original).isEmpty() && original.backups.stream().noneMatch(backup -> backup.isJoining);
    }

    void copy(Account backup, int unit) {
        Account original = owners[unit];
        require(
                copiers[unit] == null && original.isOpen() && (backup.isEmpty() || backup.original == original),
                backup,
                "may not copy unit " + unit);
        if (!backup.isBackup()) {
            backup.original = original;
            backup.hungRounds = original.hungRounds;
            original.backups.add(backup);
        }
        copiers[unit] = backup;
        backup.units.add(unit);
    }

    /** Takes an attempt's result. It may have stopped before its last unit, if that unit's blocks were lost. */
    void finish(Account account, List<Integer> joined) {
        if (!account.isOpen()) {
            return;
        }
        List<Integer> given = account.units;
        require(
                joined.size() <= given.size() && given.subList(0, joined.size()).equals(joined),
                account,
                "has joined units that it was not given");
        List.copyOf(account.backups).forEach(this::discard);
        release(account, joined.size());
        account.state = State.FINISHED;
        if (!account.isBackup()) {
            commit(account);
        } else if (account.original.units.stream()
                .allMatch(unit -> copiers[unit] != null && copiers[unit].state == State.FINISHED)) {
            discard(account.original);
        }
    }

    /** Gives up an attempt whose result has not arrived. Whatever it reports later is ignored. */
    void fail(Account account) {
        if (account.isOpen()) {
            discard(account);
        }
    }

    /** Gives up a backup that hangs, so that its units can be copied again. */
    void failHung(Account backup) {
        backup.original.hungRounds = Math.max(backup.original.hungRounds, backup.hungRounds + 1);
        fail(backup);
    }

    int committedUnits() {
        return committedUnits;
    }

    /** The attempts whose files count. */
    List<Long> winners() {
        return List.copyOf(winners);
    }

    private void discard(Account account) {
        account.state = State.DISCARDED;
        release(account, 0);
        if (account.isBackup()) {
            account.original.backups.remove(account);
        }
        for (Account heir : account.backups) {
            heir.original = null;
            if (heir.state == State.FINISHED) {
                commit(heir);
            }
        }
        account.backups.clear();
    }

    /** Takes all but its first units from an attempt. Where a unit has a copy, that becomes the unit. */
    private void release(Account account, int kept) {
        while (account.units.size() > kept) {
            int unit = account.units.remove(account.units.size() - 1);
            listener.released(account.executor, unit);
            owners[unit] = account.isBackup() ? owners[unit] : copiers[unit];
            copiers[unit] = null;
            if (owners[unit] == null) {
                listener.returned(unit);
            }
        }
    }

    private void commit(Account account) {
        require(account.units.stream().allMatch(unit -> owners[unit] == account), account, "does not own its units");
        account.state = State.COMMITTED;
        committedUnits += account.units.size();
        if (!account.isEmpty()) {
            winners.add(account.attempt);
        }
    }

    private static void require(boolean holds, Account account, String problem) {
        if (!holds) {
            throw new IllegalStateException("Attempt " + account.attempt + " " + problem);
        }
    }
}
