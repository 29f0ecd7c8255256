package io.evenjoin.resilience.fetch;

import io.evenjoin.storage.store.DaemonThreads;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Fetches shuffle blocks around broken links, with hedged requests. Every reader needs a block from every executor, so
 * otherwise one broken link among a cluster's hundred thousand would hold up the job, or cost it an executor's output.
 *
 * <pre>
 *   reader ------X------ holder        Directly first; if that is late, through a proxy too, and then another.
 *        \              /              The first answer wins, and its route is tried first next time.
 *         +-- proxy ---+
 * </pre>
 */
public final class HedgedFetcher {
    private static final Duration POLL = Duration.ofMillis(100);

    /** Where a link is known to be broken, attempt n starts after n squared times this. */
    private static final Duration BROKEN_LINK_DELAY = Duration.ofMillis(150);

    private static final int BROKEN_LINK_ATTEMPTS = 10;

    /** Elsewhere the holder is more likely busy, and asking again would make it busier. */
    private static final Duration BUSY_HOLDER_DELAY = Duration.ofSeconds(10);

    private static final int BUSY_HOLDER_ATTEMPTS = 2;

    /** After this long without a reply, the holder's port is probed: the failure detector may lag. */
    private static final Duration LATE = Duration.ofSeconds(1);

    /** How long a proxy that has won is tried first. Then the direct route gets another chance. */
    private static final Duration PREFERENCE_LASTS = Duration.ofSeconds(30);

    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("evenjoin-hedge"));
    private final String self;
    private final Map<String, Preference> preferences = new ConcurrentHashMap<>();
    private volatile FetchRoutes routes = FetchRoutes.NONE;

    private record Preference(Proxy proxy, long sinceNanos) {
        boolean isCurrent() {
            return System.nanoTime() - sinceNanos < PREFERENCE_LASTS.toNanos();
        }
    }

    /** @param self the id of the executor that reads */
    public HedgedFetcher(String self) {
        this.self = self;
    }

    public void use(FetchRoutes newRoutes) {
        routes = newRoutes;
    }

    /** Completes when an attempt has delivered all blocks. Fails when all attempts have, or the holder is dead. */
    public CompletableFuture<Void> fetch(FetchRequest request) {
        long startNanos = System.nanoTime();
        Attempts attempts = start(request);
        Future<?> polling = timer.scheduleWithFixedDelay(
                () -> attempts.advance(Duration.ofNanos(System.nanoTime() - startNanos)),
                POLL.toMillis(),
                POLL.toMillis(),
                TimeUnit.MILLISECONDS);
        var unused = attempts.result.whenComplete((done, failure) -> polling.cancel(false));
        return attempts.result;
    }

    Attempts start(FetchRequest request) {
        Attempts attempts = new Attempts(request);
        Preference preference = preferences.get(request.holder());
        if (preference != null && preference.isCurrent() && request.fitsProxy()) {
            attempts.tryThrough(preference.proxy);
        } else {
            attempts.tryDirectly();
        }
        return attempts;
    }

    /** The attempts at one request. Only one thread may advance them. */
    final class Attempts {
        final CompletableFuture<Void> result = new CompletableFuture<>();

        private final FetchRequest request;
        private final Set<Proxy> triedProxies = new HashSet<>();
        private final AtomicInteger failures = new AtomicInteger();
        private boolean triedDirectly;
        private boolean probed;
        private volatile boolean probeFailed;
        private volatile Throwable lastFailure;

        private Attempts(FetchRequest request) {
            this.request = request;
        }

        /** A holder that is said to be dead still gets time to answer, because it may have just come back. */
        void advance(Duration age) {
            boolean late = !result.isDone() && age.compareTo(LATE) >= 0;
            if (late && routes.dead().contains(request.holder())) {
                result.completeExceptionally(new DeadExecutorException(request.holder()));
            } else if (late && !probed) {
                probed = true;
                var unused = request.probe().thenAccept(open -> probeFailed = !open);
            }
            if (!result.isDone()) {
                hedge(age);
            }
        }

        /** Starts another attempt if one is due, and gives up once all that are worth making have failed. */
        private void hedge(Duration age) {
            int attempts = triedProxies.size() + (triedDirectly ? 1 : 0);
            boolean broken = probeFailed || routes.isSuspect(self) || routes.isSuspect(request.holder());
            boolean allFailed = failures.get() == attempts;
            Duration due = (broken ? BROKEN_LINK_DELAY : BUSY_HOLDER_DELAY).multipliedBy((long) attempts * attempts);
            if (!allFailed && age.compareTo(due) < 0) {
                return;
            }
            Optional<Proxy> proxy = routes.between(self, request.holder()).stream()
                    .filter(each -> request.fitsProxy() && !triedProxies.contains(each))
                    .findFirst();
            if (!triedDirectly) {
                tryDirectly();
            } else if (proxy.isPresent() && attempts < (broken ? BROKEN_LINK_ATTEMPTS : BUSY_HOLDER_ATTEMPTS)) {
                tryThrough(proxy.get());
            } else if (allFailed) {
                result.completeExceptionally(lastFailure);
            }
        }

        private void tryDirectly() {
            triedDirectly = true;
            follow(request.attemptDirectly(), () -> preferences.remove(request.holder()));
        }

        private void tryThrough(Proxy proxy) {
            triedProxies.add(proxy);
            follow(
                    request.attemptThrough(proxy),
                    () -> preferences.merge(
                            request.holder(),
                            new Preference(proxy, System.nanoTime()),
                            (old, now) -> old.proxy.equals(proxy) && old.isCurrent() ? old : now));
        }

        private void follow(CompletableFuture<?> attempt, Runnable onWin) {
            var unused = attempt.whenComplete((done, failure) -> {
                if (failure != null) {
                    lastFailure = failure instanceof CompletionException ? failure.getCause() : failure;
                    failures.incrementAndGet();
                } else if (result.complete(null)) {
                    onWin.run();
                }
            });
        }
    }
}
