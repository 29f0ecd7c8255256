package io.evenjoin.spark.fetch;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CourierTest implements Roads {
    private static final Errand ERRAND = new Errand("holder", "host", 1, List.of("block"));
    private static final byte[][] BLOCKS = {{7}};

    /** By the relay's name. */
    private final Map<String, CompletableFuture<byte[][]>> attempts = new LinkedHashMap<>();

    private final Courier courier = new Courier("reader", this);
    private boolean open = true;
    private int knocks;

    @Override
    public CompletableFuture<byte[][]> direct(Errand errand) {
        return through(relay("direct"), errand);
    }

    @Override
    public CompletableFuture<byte[][]> through(Relays.Address relay, Errand errand) {
        attempts.put(relay.executor(), new CompletableFuture<>());
        return attempts.get(relay.executor());
    }

    @Override
    public void prepare(Relays.Address relay) {}

    @Override
    public CompletableFuture<Boolean> isOpen(Errand errand) {
        knocks++;
        return CompletableFuture.completedFuture(open);
    }

    @Test
    void findsOutByItselfThatALinkIsBroken() {
        open = false;
        courier.use(new Relays(Map.of(), List.of(relay("a"))));
        courier.send(ERRAND).nudge(ofMillis(1100));

        assertThat(attempts.keySet()).containsExactly("direct", "a");
    }

    @Test
    void leavesTheHolderAloneWhileItsBlocksWaitForTheReader() {
        Courier.Trip trip = courier.send(ERRAND);
        attempts.get("direct").complete(BLOCKS);
        trip.nudge(ofMillis(1100));

        assertThat(knocks).isZero();
    }

    @Test
    void soonGoesAroundABrokenLinkAndRemembersTheWay() {
        courier.use(new Relays(Map.of("holder", List.of(relay("reader"), relay("near"))), List.of(relay("far"))));
        Courier.Trip trip = courier.send(ERRAND);
        trip.nudge(ofMillis(100));
        assertThat(attempts.keySet()).containsExactly("direct");

        trip.nudge(ofMillis(400));
        trip.nudge(ofMillis(1300));
        assertThat(attempts.keySet()).containsExactly("direct", "near", "far");
        attempts.get("far").complete(BLOCKS);
        assertThat(trip.blocks).isCompletedWithValue(BLOCKS);

        attempts.clear();
        courier.send(ERRAND);
        assertThat(attempts.keySet()).containsExactly("far");
    }

    @Test
    void asksABusyHolderOnlyTwiceAndWaitsForIt() {
        courier.use(new Relays(Map.of(), List.of(relay("a"), relay("b"), relay("c"), relay("d"))));
        Courier.Trip trip = courier.send(ERRAND);

        trip.nudge(ofMillis(9999));
        assertThat(attempts).hasSize(1);

        for (int second = 3; second < 100; second++) {
            trip.nudge(ofMillis(1000L * second));
        }
        assertThat(attempts).hasSize(2);
        assertThat(trip.blocks).isNotDone();
    }

    @Test
    void failsOnlyWhenEveryRoadHas() {
        courier.use(new Relays(Map.of(), List.of(relay("a"))));
        Courier.Trip trip = courier.send(ERRAND);

        attempts.get("direct").completeExceptionally(new IOException());
        trip.nudge(ofMillis(1));
        trip.nudge(ofMillis(2));
        assertThat(trip.blocks).isNotDone();

        attempts.get("a").completeExceptionally(new IOException());
        trip.nudge(ofMillis(3));
        assertThat(trip.blocks).isCompletedExceptionally();
    }

    @Test
    void anErrandSurvivesPacking() {
        assertThat(Errand.unpack(ERRAND.pack())).isEqualTo(ERRAND);
    }

    private static Relays.Address relay(String executor) {
        return new Relays.Address(executor, "host", 2);
    }
}
