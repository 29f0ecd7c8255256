package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.Setup;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The episodes of a run: a pure function of its seed, its machines and its scenarios. The first is calm. */
public final class Schedule {
    private final Dice dice;
    private final Strikes strikes;
    private final List<String> clients;
    private final List<Scenario> deck;
    private final List<Scenario> undrawn = new ArrayList<>(List.of(Scenario.CALM));
    private int episodes;
    private String previousOut = "";

    public Schedule(Setup setup, List<String> clients, List<Scenario> deck) {
        this.dice = new Dice(new Random(setup.seed()));
        this.strikes = new Strikes(dice, setup, clients.get(0));
        this.clients = clients;
        this.deck = deck;
    }

    public Episode next() {
        if (undrawn.isEmpty()) {
            undrawn.addAll(dice.some(deck.size(), deck));
        }
        Scenario scenario = undrawn.remove(0);
        List<Strike> drawn = strikes.draw(scenario);
        boolean betweenRounds = drawn.stream().anyMatch(strike -> strike.moment() == Moment.NEXT_ROUND);
        Query firstQuery = betweenRounds ? dice.oneOf(Query.withSecondRound()) : anyQuery();
        List<Submission> submissions = scenario == Scenario.CALM
                ? clients.stream()
                        .map(client -> intoNewFolder(client, anyQuery()))
                        .toList()
                : submissions(firstQuery);
        previousOut = submissions.get(0).out();
        return new Episode(episodes++, scenario, submissions, drawn, dice.oneIn(4));
    }

    private List<Submission> submissions(Query firstQuery) {
        Submission first = dice.oneIn(4)
                ? new Submission(clients.get(0), firstQuery, previousOut, true)
                : intoNewFolder(clients.get(0), firstQuery);
        return Stream.concat(Stream.of(first), clients.stream().skip(1).map(client -> beside(first, client)))
                .toList();
    }

    /** Now and then a client races the first for its folder, with the same command or with another. */
    private Submission beside(Submission first, String client) {
        if (!first.overwrite() && dice.oneIn(3)) {
            return new Submission(client, dice.oneIn(3) ? first.query() : anyQuery(), first.out(), false);
        }
        return intoNewFolder(client, anyQuery());
    }

    private Submission intoNewFolder(String client, Query query) {
        return new Submission(client, query, "result-%d-%s".formatted(episodes, client), false);
    }

    private Query anyQuery() {
        return dice.oneOf(List.of(Query.values()));
    }
}
