package io.evenjoin.resilience.detector;

import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides from heartbeats which executors have failed. Time passes only by {@link #tick}, so a pause of the driver
 * counts against no executor.
 *
 * <pre>
 *   healthy --&gt; suspect --------------&gt; excluded -------------&gt; dead
 *               silent, or blamed       still suspect after     also silent, or no healthy
 *               for broken links        its grace period        executor can reach it
 * </pre>
 *
 * Any of these is healthy again as soon as the cause is gone. Its grace period then doubles, so that long garbage
 * collections or a flapping link cannot keep a job from finishing.
 *
 * <p>The two ends of a broken link blame each other. The executor with the most broken links becomes a suspect, and so
 * on until the rest can all reach each other: a greedy vertex cover. With A and B cut from C, D and E, that is A and B:
 *
 * <pre>
 *   broken   C D E
 *        A   x x x   3      C, D and E have 2 each
 *        B   x x x   3
 * </pre>
 */
final class FailureDetector {
    /** An executor whose probes time out sends a heartbeat only every third tick. */
    private static final int SILENT_AFTER_TICKS = 4;

    /** An executor registers some time before its first heartbeat. */
    private static final int STARTING_TICKS = 10;

    private static final int FIRST_GRACE_TICKS = 3;
    private static final int MAX_GRACE_TICKS = 24;
    /** A large cluster waits longer: some executor is always stalling, and losing its output fails every reader. */
    private static final int EXECUTORS_PER_EXTRA_TICK = 128;

    /** One bad machine makes every other the end of a broken link, so only the worst ends are probed. */
    private static final int MAX_ENDS_PROBED = 8;

    private static final int BAD_DISK_TICKS = 600;

    /** A broken disk is reported every few seconds. One that has not been for this long may have been freed. */
    private static final int MAYBE_FREED_AFTER_TICKS = 20;

    private final Map<String, State> executors = new HashMap<>();

    private static final class State {
        Set<String> reached = Set.of();
        Set<String> unreachable = Set.of();
        int silentTicks = -STARTING_TICKS;
        int suspectTicks;
        int unreachableTicks;
        int badDiskTicks;
        int onTrialTicks;
        int graceTicks = FIRST_GRACE_TICKS;

        boolean isSilent() {
            return silentTicks >= SILENT_AFTER_TICKS;
        }

        boolean isExcluded() {
            return suspectTicks > graceTicks;
        }

        void clear() {
            if (isExcluded()) {
                graceTicks = Math.min(2 * graceTicks, MAX_GRACE_TICKS);
            }
            suspectTicks = 0;
        }
    }

    void record(String executor, Set<String> reached, Set<String> unreachable) {
        State state = executors.computeIfAbsent(executor, first -> new State());
        state.reached = reached;
        state.unreachable = unreachable;
        state.silentTicks = 0;
    }

    void recordBadDisk(String executor) {
        executors.get(executor).badDiskTicks = BAD_DISK_TICKS;
        retryDisksThatMayBeFreed();
    }

    /**
     * Only a task can tell whether a full disk has been freed. So the disks that were reported longest ago are tried again,
     * if that leaves a minority of bad ones. Each gets one such trial, or disks that are all too small would take turns for ever.
     */
    private void retryDisksThatMayBeFreed() {
        List<State> bad = executors.values().stream()
                .filter(state -> state.badDiskTicks > 0)
                .sorted(Comparator.comparingInt(state -> state.badDiskTicks))
                .toList();
        int tooMany = Math.max(0, bad.size() - (executors.size() - 1) / 2);
        List<State> tried = bad.stream()
                .filter(state ->
                        state.onTrialTicks == 0 && state.badDiskTicks <= BAD_DISK_TICKS - MAYBE_FREED_AFTER_TICKS)
                .limit(tooMany)
                .toList();
        if (tried.size() == tooMany) {
            for (State state : tried) {
                state.badDiskTicks = 0;
                state.onTrialTicks = BAD_DISK_TICKS;
            }
        }
    }

    /** @param registered the executors that Spark still has */
    void tick(Set<String> registered) {
        executors.keySet().retainAll(registered);
        registered.forEach(executor -> executors.computeIfAbsent(executor, first -> new State()).silentTicks++);
        Set<String> blamed = coverBrokenLinks();

        executors.forEach((executor, state) -> {
            state.badDiskTicks = Math.max(0, state.badDiskTicks - 1);
            state.onTrialTicks = Math.max(0, state.onTrialTicks - 1);
            if (state.isSilent() || blamed.contains(executor)) {
                state.suspectTicks++;
            } else {
                state.clear();
            }
        });
        Map<String, List<String>> witnesses = witnesses();
        executors.forEach((executor, state) -> {
            boolean unreachable = state.isSilent() || List.of().equals(witnesses.get(executor));
            state.unreachableTicks = unreachable ? state.unreachableTicks + 1 : 0;
        });
    }

    Set<String> excluded() {
        return whereOrBadDisk(State::isExcluded);
    }

    Set<String> dead() {
        int ticks = FIRST_GRACE_TICKS + executors.size() / EXECUTORS_PER_EXTRA_TICK;
        return whereOrBadDisk(state -> state.isExcluded() && state.unreachableTicks >= ticks);
    }

    /** The dead, but for those whose disk is sound and whose shuffle server a healthy executor has just reached. */
    Set<String> deadWithTheirServers() {
        Map<String, List<String>> witnesses = witnesses();
        return dead().stream()
                .filter(executor -> executors.get(executor).badDiskTicks > 0
                        || witnesses.getOrDefault(executor, List.of()).isEmpty())
                .collect(toSet());
    }

    Set<String> suspects() {
        return whereOrBadDisk(state -> state.suspectTicks > 0);
    }

    /** For each suspect, the healthy executors that have just reached it. */
    Map<String, List<String>> witnesses() {
        Map<String, List<String>> witnesses = new HashMap<>();
        where(state -> state.suspectTicks > 0).forEach(executor -> witnesses.put(executor, new ArrayList<>()));
        executors.forEach((executor, state) -> state.reached.stream()
                .filter(peer -> state.suspectTicks == 0 && witnesses.containsKey(peer))
                .forEach(peer -> witnesses.get(peer).add(executor)));
        return witnesses;
    }

    /** The suspects, and those with the most broken links. Probes from others show which end is at fault. */
    Set<String> probeTargets() {
        Map<String, Set<String>> links = brokenLinks();
        Stream<String> ends = links.keySet().stream()
                .sorted(Comparator.comparingInt(executor -> -links.get(executor).size()))
                .limit(MAX_ENDS_PROBED);
        return Stream.concat(ends, where(state -> state.suspectTicks > 0).stream())
                .collect(toSet());
    }

    private Set<String> coverBrokenLinks() {
        Map<String, Set<String>> links = brokenLinks();
        // In a tie the earlier suspect stays one: if they took turns, neither would ever be excluded.
        Comparator<String> blame = Comparator.<String>comparingInt(
                        executor -> links.get(executor).size())
                .thenComparingInt(executor -> executors.get(executor).suspectTicks)
                .thenComparing(Comparator.naturalOrder());
        Set<String> cover = new HashSet<>();
        while (!links.isEmpty()) {
            String worst = links.keySet().stream().max(blame).orElseThrow();
            cover.add(worst);
            links.remove(worst).forEach(other -> links.get(other).remove(worst));
            links.values().removeIf(Set::isEmpty);
        }
        return cover;
    }

    private Map<String, Set<String>> brokenLinks() {
        Map<String, Set<String>> links = new HashMap<>();
        executors.forEach((executor, state) -> {
            for (String peer : state.isSilent() ? Set.<String>of() : state.unreachable) {
                if (executors.containsKey(peer)) {
                    links.computeIfAbsent(executor, any -> new HashSet<>()).add(peer);
                    links.computeIfAbsent(peer, any -> new HashSet<>()).add(executor);
                }
            }
        });
        return links;
    }

    /** Executors with bad disks count only while they are a minority. Otherwise the job must fail and say why. */
    private Set<String> whereOrBadDisk(Predicate<State> test) {
        Predicate<State> bad = state -> state.badDiskTicks > 0;
        return where(2 * where(bad).size() < executors.size() ? test.or(bad) : test);
    }

    private Set<String> where(Predicate<State> test) {
        return executors.keySet().stream()
                .filter(executor -> test.test(executors.get(executor)))
                .collect(toSet());
    }
}
