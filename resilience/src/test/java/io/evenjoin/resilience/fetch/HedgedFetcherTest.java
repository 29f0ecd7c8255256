package io.evenjoin.resilience.fetch;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HedgedFetcherTest implements FetchRequest {
    /** By the proxy's name. */
    private final Map<String, CompletableFuture<Void>> attempts = new LinkedHashMap<>();

    private final HedgedFetcher fetcher = new HedgedFetcher("reader");
    private boolean open = true;
    private boolean small = true;
    private int probes;

    @Override
    public String holder() {
        return "holder";
    }

    @Override
    public boolean fitsProxy() {
        return small;
    }

    @Override
    public CompletableFuture<?> attemptDirectly() {
        return attemptThrough(proxy("direct"));
    }

    @Override
    public CompletableFuture<?> attemptThrough(Proxy proxy) {
        attempts.put(proxy.executor(), new CompletableFuture<>());
        return attempts.get(proxy.executor());
    }

    @Override
    public CompletableFuture<Boolean> probe() {
        probes++;
        return CompletableFuture.completedFuture(open);
    }

    @Test
    void findsOutByItselfThatALinkIsBroken() {
        open = false;
        fetcher.use(new FetchRoutes(Map.of(), List.of(proxy("a")), Set.of()));
        fetcher.start(this).advance(ofMillis(1100));

        assertThat(attempts.keySet()).containsExactly("direct", "a");
    }

    @Test
    void leavesTheHolderAloneWhileItsBlocksWaitForTheReader() {
        HedgedFetcher.Attempts fetch = fetcher.start(this);
        attempts.get("direct").complete(null);
        fetch.advance(ofMillis(1100));

        assertThat(probes).isZero();
    }

    @Test
    void soonGoesAroundABrokenLinkAndRemembersTheWay() {
        fetcher.use(new FetchRoutes(
                Map.of("holder", List.of(proxy("reader"), proxy("near"))), List.of(proxy("far")), Set.of()));
        HedgedFetcher.Attempts fetch = fetcher.start(this);
        fetch.advance(ofMillis(100));
        assertThat(attempts.keySet()).containsExactly("direct");

        fetch.advance(ofMillis(400));
        fetch.advance(ofMillis(1300));
        assertThat(attempts.keySet()).containsExactly("direct", "near", "far");
        attempts.get("far").complete(null);
        assertThat(fetch.result).isCompleted();

        attempts.clear();
        fetcher.start(this);
        assertThat(attempts.keySet()).containsExactly("far");
    }

    @Test
    void asksABusyHolderOnlyTwiceAndWaitsForIt() {
        fetcher.use(new FetchRoutes(Map.of(), List.of(proxy("a"), proxy("b"), proxy("c"), proxy("d")), Set.of()));
        HedgedFetcher.Attempts fetch = fetcher.start(this);

        fetch.advance(ofMillis(9999));
        assertThat(attempts).hasSize(1);

        for (int second = 3; second < 100; second++) {
            fetch.advance(ofMillis(1000L * second));
        }
        assertThat(attempts).hasSize(2);
        assertThat(fetch.result).isNotDone();
    }

    @Test
    void failsOnlyWhenEveryRouteHas() {
        fetcher.use(new FetchRoutes(Map.of(), List.of(proxy("a")), Set.of()));
        HedgedFetcher.Attempts fetch = fetcher.start(this);

        attempts.get("direct").completeExceptionally(new IOException());
        fetch.advance(ofMillis(1));
        fetch.advance(ofMillis(2));
        assertThat(fetch.result).isNotDone();

        attempts.get("a").completeExceptionally(new IOException());
        fetch.advance(ofMillis(3));
        assertThat(fetch.result).isCompletedExceptionally();
    }

    @Test
    void givesUpOnADeadHolderUnlessItAnswersSoon() {
        fetcher.use(new FetchRoutes(Map.of(), List.of(proxy("a")), Set.of("holder")));

        HedgedFetcher.Attempts fetch = fetcher.start(this);
        fetch.advance(ofMillis(900));
        assertThat(fetch.result).isNotDone();

        fetch.advance(ofMillis(1100));
        assertThatThrownBy(fetch.result::join).hasCauseInstanceOf(DeadExecutorException.class);
    }

    @Test
    void keepsLargeBlocksOutOfAProxysHeap() {
        small = false;
        open = false;
        fetcher.use(new FetchRoutes(Map.of(), List.of(proxy("a")), Set.of()));

        fetcher.start(this).advance(ofMillis(19_900));

        assertThat(attempts.keySet()).containsExactly("direct");
    }

    private static Proxy proxy(String executor) {
        return new Proxy(executor, "host", 2);
    }
}
