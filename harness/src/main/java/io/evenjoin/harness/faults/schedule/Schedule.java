package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.Way;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The episodes of a run: a pure function of its seed, its machines and its scenarios. The first is calm. */
public final class Schedule {
    /** Tells a table's name from a folder's. */
    public static final String TABLE_PREFIX = "table_";

    private final Dice dice;
    private final Strikes strikes;
    private final List<String> clients;
    private final List<Scenario> deck;
    private final List<Scenario> undrawn = new ArrayList<>(List.of(Scenario.CALM));
    private int episodes;
    private Submission previous;

    public Schedule(Setup setup, List<String> clients, List<Scenario> deck) {
        this.dice = new Dice(new Random(setup.seed()));
        this.strikes = new Strikes(dice, setup, clients);
        this.clients = clients;
        this.deck = deck;
    }

    public Episode next() {
        if (undrawn.isEmpty()) {
            undrawn.addAll(dice.some(deck.size(), deck));
        }
        return next(undrawn.remove(0));
    }

    public Episode next(Scenario scenario) {
        List<Strike> drawn = strikes.draw(scenario);
        List<Submission> submissions = switch (scenario) {
            case CALM ->
                clients.stream()
                        .map(client -> intoNew(client, Way.FOLDER, calmQuery()))
                        .toList();
            case OVERWRITE_RACE -> overwriters();
            default -> behind(first(scenario, drawn));
        };
        previous = submissions.get(0);
        return new Episode(episodes++, scenario, submissions, drawn, dice.oneIn(4));
    }

    private Submission first(Scenario scenario, List<Strike> drawn) {
        boolean overwrite = previous.way().detailed() && dice.oneIn(4);
        Way asBefore = previous.way() == Way.TABLE ? Way.TABLE : Way.FOLDER;
        Way way = overwrite ? asBefore : dice.oneOf(scenario.ways());
        boolean betweenRounds =
                way.detailed() && drawn.stream().anyMatch(strike -> strike.moment() == Moment.NEXT_ROUND);
        Query query = scenario == Scenario.SECOND_ROUND
                ? blindQuery()
                : betweenRounds ? dice.oneOf(Query.withSecondRound()) : anyQuery(way);
        return overwrite
                ? new Submission(clients.get(0), way, query, previous.out(), true)
                : intoNew(clients.get(0), way, query);
    }

    private List<Submission> behind(Submission first) {
        return Stream.concat(Stream.of(first), clients.stream().skip(1).map(client -> beside(first, client)))
                .toList();
    }

    /** Now and then a client races the first for its folder or table, with the same command or with another. */
    private Submission beside(Submission first, String client) {
        if (first.way().detailed() && !first.overwrite() && dice.oneIn(3)) {
            Query query = dice.oneIn(3) ? first.query() : anyQuery(first.way());
            return new Submission(client, first.way(), query, first.out(), false);
        }
        return intoNew(client, Way.FOLDER, anyQuery(Way.FOLDER));
    }

    /** Each has a query of its own, so that a reader can tell who won. Jobs on the workers would take turns. */
    private List<Submission> overwriters() {
        boolean folderBefore = previous.way().detailed() && previous.way() != Way.TABLE;
        String out = folderBefore ? previous.out() : "result-" + episodes;
        List<Query> queries = dice.some(clients.size(), List.copyOf(EnumSet.range(Query.INNER, Query.FULL_PACKED)));
        return IntStream.range(0, clients.size())
                .mapToObj(i -> new Submission(clients.get(i), Way.EMBEDDED, queries.get(i), out, true))
                .toList();
    }

    private Submission intoNew(String client, Way way, Query query) {
        String out = (way == Way.TABLE ? TABLE_PREFIX : "result-") + episodes + "-" + client;
        return new Submission(client, way, query, way == Way.TABLE ? out.replace('-', '_') : out, false);
    }

    /** A join that is refused at once would make the calm time too short. */
    private Query calmQuery() {
        return dice.oneOf(List.copyOf(EnumSet.range(Query.INNER, Query.FULL_WITHOUT_PLACEHOLDER)));
    }

    private Query blindQuery() {
        return dice.oneIn(2) ? Query.FULL_CRAMPED : dice.oneOf(Query.withSecondRound());
    }

    private Query anyQuery(Way way) {
        return dice.oneOf(Stream.of(Query.values())
                .filter(query -> query != Query.FULL_CRAMPED && query.suits(way))
                .toList());
    }
}
