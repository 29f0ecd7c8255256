package io.evenjoin.spark.fetch;

import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.SparkEnv;

/**
 * Brings shuffle blocks to an executor, around broken links. Every bucket needs a block from every worker, so otherwise one
 * broken link among a cluster's hundred thousand would hold up the job, or cost it a worker's output.
 *
 * <pre>
 *   reader ------X------ holder        the direct road first; if it is late, a relay too, and then another.
 *        \              /              The first answer wins, and its road is tried first next time.
 *         +-- relay ---+
 * </pre>
 */
public final class Courier {
    /** Where links are known to be broken, attempt n starts after n squared times this. */
    private static final Duration HASTE = Duration.ofMillis(150);

    private static final int MOST_HASTY_ATTEMPTS = 10;

    /** Elsewhere the holder is more likely busy, and asking again would make it busier. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final int MOST_PATIENT_ATTEMPTS = 2;

    /** A late errand asks whether its link is broken, which the lookouts may not know yet. */
    private static final Duration KNOCK_AFTER = Duration.ofSeconds(1);

    /** Then the direct road gets another chance. */
    private static final Duration DETOUR_LASTS = Duration.ofSeconds(30);

    private static volatile Courier ofThisProcess;

    private final String self;
    private final Roads roads;
    private final Map<String, Detour> detours = new ConcurrentHashMap<>();
    private volatile Relays relays = Relays.NONE;

    private record Detour(Relays.Address relay, long sinceNanos) {}

    Courier(String self, Roads roads) {
        this.self = self;
        this.roads = roads;
    }

    /** Gives this executor a courier, and makes it a relay for others, for as long as the process lives. */
    public static Relays.Address start(SparkEnv spark) {
        SparkRoads roads = new SparkRoads(spark);
        ofThisProcess = new Courier(spark.executorId(), roads);
        return roads.serve();
    }

    /** There is none without lookouts. */
    public static Optional<Courier> ofThisProcess() {
        return Optional.ofNullable(ofThisProcess);
    }

    public void use(Relays newRelays) {
        relays = newRelays;
        newRelays.all().filter(relay -> !relay.executor().equals(self)).forEach(roads::prepare);
    }

    Trip send(Errand errand) {
        Trip trip = new Trip(errand);
        Detour detour = detours.get(errand.executor());
        if (detour != null && System.nanoTime() - detour.sinceNanos < DETOUR_LASTS.toNanos()) {
            trip.tryRelay(detour.relay);
        } else {
            trip.tryDirect();
        }
        return trip;
    }

    /** The attempts at one errand. Only one thread may nudge it. */
    final class Trip {
        final CompletableFuture<byte[][]> blocks = new CompletableFuture<>();
        private final Errand errand;
        private final Set<Relays.Address> triedRelays = new HashSet<>();
        private final AtomicInteger failures = new AtomicInteger();
        private boolean triedDirect;
        private boolean knocked;
        private volatile boolean blocked;
        private volatile Throwable lastFailure;

        private Trip(Errand errand) {
            this.errand = errand;
        }

        /** Starts another attempt if one is due, and gives up once all that are worth making have failed. */
        void nudge(Duration age) {
            if (blocks.isDone()) {
                return;
            }
            if (!knocked && age.compareTo(KNOCK_AFTER) >= 0) {
                knocked = true;
                var unused = roads.isOpen(errand).thenAccept(open -> blocked = !open);
            }
            int attempts = triedRelays.size() + (triedDirect ? 1 : 0);
            boolean hasty = blocked || relays.doubts(self) || relays.doubts(errand.executor());
            boolean allFailed = failures.get() == attempts;
            Duration due = (hasty ? HASTE : PATIENCE).multipliedBy((long) attempts * attempts);
            if (!allFailed && age.compareTo(due) < 0) {
                return;
            }
            Optional<Relays.Address> relay = relays.between(self, errand.executor()).stream()
                    .filter(each -> !triedRelays.contains(each))
                    .findFirst();
            if (!triedDirect) {
                tryDirect();
            } else if (relay.isPresent() && attempts < (hasty ? MOST_HASTY_ATTEMPTS : MOST_PATIENT_ATTEMPTS)) {
                tryRelay(relay.get());
            } else if (allFailed) {
                blocks.completeExceptionally(lastFailure);
            }
        }

        private void tryDirect() {
            triedDirect = true;
            follow(roads.direct(errand), () -> detours.remove(errand.executor()));
        }

        private void tryRelay(Relays.Address relay) {
            triedRelays.add(relay);
            follow(
                    roads.through(relay, errand),
                    () -> detours.merge(
                            errand.executor(),
                            new Detour(relay, System.nanoTime()),
                            (old, now) ->
                                    old.relay.equals(relay) && now.sinceNanos - old.sinceNanos < DETOUR_LASTS.toNanos()
                                            ? old
                                            : now));
        }

        private void follow(CompletableFuture<byte[][]> attempt, Runnable onWin) {
            var unused = attempt.whenComplete((fetched, failure) -> {
                if (failure != null) {
                    lastFailure = failure;
                    failures.incrementAndGet();
                } else if (blocks.complete(fetched)) {
                    onWin.run();
                }
            });
        }
    }
}
