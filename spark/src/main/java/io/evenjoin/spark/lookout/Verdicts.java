package io.evenjoin.spark.lookout;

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
 * Decides who is cut off. Time passes only by {@link #tick}, so a pause of the driver counts against no worker.
 *
 * <p>A broken link has two ends, and each blames the other. The worker with the most broken links is put in doubt, and
 * so on until the rest can all reach each other. With A and B cut from C, D and E, that is A and B:
 *
 * <pre>
 *   broken   C D E
 *        A   x x x   3      C, D and E have 2 each
 *        B   x x x   3
 * </pre>
 *
 * A silent worker is in doubt too. One that stays in doubt for some ticks is cut off. Each time that it comes back, it
 * is given twice as many, so that long garbage collections or a flapping link cannot keep a job from finishing. It is
 * also lost if it is silent, or no sound worker reaches it and could be its relay.
 */
final class Verdicts {
    /** A lookout whose peers do not answer reports only every third tick. */
    private static final int SILENT_AFTER_TICKS = 4;

    /** An executor registers some time before its lookout starts. */
    private static final int STARTING_TICKS = 10;

    private static final int FIRST_PATIENCE_TICKS = 3;
    private static final int MOST_PATIENCE_TICKS = 24;
    /** The more workers, the more often one of them stalls for a while, and giving it up costs every other its task. */
    private static final int WORKERS_PER_EXTRA_TICK = 128;

    /** One bad machine makes every other the end of a broken link. */
    private static final int MOST_ENDS_SUSPECTED = 8;

    private static final int BAD_DISK_TICKS = 600;

    private final Map<String, Standing> workers = new HashMap<>();

    private static final class Standing {
        Set<String> reached = Set.of();
        Set<String> unreachable = Set.of();
        int silentTicks = -STARTING_TICKS;
        int doubtedTicks;
        int strandedTicks;
        int badDiskTicks;
        int patienceTicks = FIRST_PATIENCE_TICKS;

        boolean isSilent() {
            return silentTicks >= SILENT_AFTER_TICKS;
        }

        boolean isCutOff() {
            return doubtedTicks > patienceTicks;
        }

        void clear() {
            if (isCutOff()) {
                patienceTicks = Math.min(2 * patienceTicks, MOST_PATIENCE_TICKS);
            }
            doubtedTicks = 0;
        }
    }

    void hear(String worker, Set<String> reached, Set<String> unreachable) {
        Standing standing = workers.computeIfAbsent(worker, first -> new Standing());
        standing.reached = reached;
        standing.unreachable = unreachable;
        standing.silentTicks = 0;
    }

    void hearOfBadDisk(String worker) {
        workers.get(worker).badDiskTicks = BAD_DISK_TICKS;
    }

    /** @param registered the workers that Spark still has */
    void tick(Set<String> registered) {
        workers.keySet().retainAll(registered);
        registered.forEach(worker -> workers.computeIfAbsent(worker, first -> new Standing()).silentTicks++);
        Set<String> doubted = coverBrokenLinks();

        workers.forEach((worker, standing) -> {
            standing.badDiskTicks = Math.max(0, standing.badDiskTicks - 1);
            if (standing.isSilent() || doubted.contains(worker)) {
                standing.doubtedTicks++;
            } else {
                standing.clear();
            }
        });
        Map<String, List<String>> witnesses = witnesses();
        workers.forEach((worker, standing) -> {
            boolean stranded = standing.isSilent() || List.of().equals(witnesses.get(worker));
            standing.strandedTicks = stranded ? standing.strandedTicks + 1 : 0;
        });
    }

    Set<String> cutOff() {
        return whereOrBadDisk(Standing::isCutOff);
    }

    Set<String> lost() {
        int ticks = FIRST_PATIENCE_TICKS + workers.size() / WORKERS_PER_EXTRA_TICK;
        return whereOrBadDisk(standing -> standing.isCutOff() && standing.strandedTicks >= ticks);
    }

    Set<String> doubted() {
        return whereOrBadDisk(standing -> standing.doubtedTicks > 0);
    }

    /** For each worker in doubt, the sound ones that have just reached it. */
    Map<String, List<String>> witnesses() {
        Map<String, List<String>> witnesses = new HashMap<>();
        where(standing -> standing.doubtedTicks > 0).forEach(worker -> witnesses.put(worker, new ArrayList<>()));
        workers.forEach((worker, standing) -> standing.reached.stream()
                .filter(peer -> standing.doubtedTicks == 0 && witnesses.containsKey(peer))
                .forEach(peer -> witnesses.get(peer).add(worker)));
        return witnesses;
    }

    /** Those in doubt, and those with the most broken links. Others try them next, which shows the end that is at fault. */
    Set<String> suspects() {
        Map<String, Set<String>> links = brokenLinks();
        Stream<String> ends = links.keySet().stream()
                .sorted(Comparator.comparingInt(worker -> -links.get(worker).size()))
                .limit(MOST_ENDS_SUSPECTED);
        return Stream.concat(ends, where(standing -> standing.doubtedTicks > 0).stream())
                .collect(toSet());
    }

    private Set<String> coverBrokenLinks() {
        Map<String, Set<String>> links = brokenLinks();
        // Between equals, the one already in doubt stays so: neither would ever be cut off if they took turns.
        Comparator<String> blame = Comparator.<String>comparingInt(
                        worker -> links.get(worker).size())
                .thenComparingInt(worker -> workers.get(worker).doubtedTicks)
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
        workers.forEach((worker, standing) -> {
            for (String peer : standing.isSilent() ? Set.<String>of() : standing.unreachable) {
                if (workers.containsKey(peer)) {
                    links.computeIfAbsent(worker, any -> new HashSet<>()).add(peer);
                    links.computeIfAbsent(peer, any -> new HashSet<>()).add(worker);
                }
            }
        });
        return links;
    }

    /** Workers with full or broken disks sit out only while they are a minority. Otherwise the user must hear of the disks. */
    private Set<String> whereOrBadDisk(Predicate<Standing> test) {
        Predicate<Standing> bad = standing -> standing.badDiskTicks > 0;
        return where(2 * where(bad).size() < workers.size() ? test.or(bad) : test);
    }

    private Set<String> where(Predicate<Standing> test) {
        return workers.keySet().stream()
                .filter(worker -> test.test(workers.get(worker)))
                .collect(toSet());
    }
}
