package io.evenjoin.harness.faults.schedule;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The kinds of episode. */
public enum Scenario {
    CALM(1),
    /** A minority of the workers, all at once. */
    MINORITY(6),
    /** A minority of the workers, one after another and each in its own way. */
    STAGGERED(3),
    EMPTY_DISK(1),
    FULL_DISK(1),
    DRIVER(4),
    COORDINATOR(3),
    MAJORITY(1),
    /** The moment that a job has committed, every machine loses power, and one of them its disk too. */
    BLACKOUT(1),
    /** The faults come by other means, and are merged into the history afterwards. */
    OUTSIDE(0);

    private final int cardsInDeck;

    Scenario(int cardsInDeck) {
        this.cardsInDeck = cardsInDeck;
    }

    /** Drawing from a shuffled deck, and not at random, lets even a short run meet every scenario. */
    public static List<Scenario> deck() {
        return Stream.of(values())
                .flatMap(scenario -> Collections.nCopies(scenario.cardsInDeck, scenario).stream())
                .toList();
    }
}
