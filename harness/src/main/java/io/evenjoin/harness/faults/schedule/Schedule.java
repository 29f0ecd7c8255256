package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.Setup;
import io.evenjoin.harness.faults.history.SubmitMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The episodes of a run: a pure function of its seed, its machines and its scenarios. The first is calm: it has no
 * fault.
 */
public final class Schedule {
    /** Tells a table's name from a folder's. */
    public static final String TABLE_PREFIX = "table_";

    private final RandomChoices random;
    private final FaultGenerator faultGenerator;
    private final List<String> clients;
    private final List<Scenario> scenarios;
    private final List<Scenario> undrawn = new ArrayList<>(List.of(Scenario.CALM));
    private int episodes;
    private Submission previous;

    public Schedule(Setup setup, List<String> clients, List<Scenario> scenarios) {
        this.random = new RandomChoices(new Random(setup.seed()));
        this.faultGenerator = new FaultGenerator(random, setup, clients);
        this.clients = clients;
        this.scenarios = scenarios;
    }

    public Episode next() {
        if (undrawn.isEmpty()) {
            undrawn.addAll(random.some(scenarios.size(), scenarios));
        }
        return next(undrawn.remove(0));
    }

    public Episode next(Scenario scenario) {
        List<PlannedFault> drawn = faultGenerator.draw(scenario);
        List<Submission> submissions = switch (scenario) {
            case CALM ->
                clients.stream()
                        .map(client -> intoNew(client, SubmitMode.FOLDER, calmQuery()))
                        .toList();
            case SECOND_DRIVER, TAKEOVER -> {
                Submission first = intoNew(clients.get(0), SubmitMode.FOLDER, calmQuery());
                yield clients.stream()
                        .map(client -> new Submission(client, first.mode(), first.query(), first.out(), false))
                        .toList();
            }
            case OVERWRITE_RACE -> overwriters();
            case AS_OF ->
                clients.stream()
                        .map(client -> intoNew(client, SubmitMode.FOLDER, asOfQuery()))
                        .toList();
            default -> behind(first(scenario, drawn));
        };
        previous = submissions.get(0);
        return new Episode(episodes++, scenario, submissions, drawn, random.oneIn(4));
    }

    private Submission first(Scenario scenario, List<PlannedFault> drawn) {
        boolean overwrite = scenario != Scenario.SHARING && previous.mode().detailed() && random.oneIn(4);
        SubmitMode asBefore = previous.mode() == SubmitMode.TABLE ? SubmitMode.TABLE : SubmitMode.FOLDER;
        SubmitMode mode = overwrite ? asBefore : random.oneOf(scenario.modes());
        boolean betweenRounds =
                mode.detailed() && drawn.stream().anyMatch(planned -> planned.point() == InjectionPoint.NEXT_ROUND);
        Query query = scenario == Scenario.SECOND_ROUND
                ? unprofiledQuery()
                : betweenRounds ? random.oneOf(Query.withSecondRound()) : anyQuery(mode);
        return overwrite
                ? new Submission(clients.get(0), mode, query, previous.out(), true)
                : intoNew(clients.get(0), mode, query);
    }

    private List<Submission> behind(Submission first) {
        return Stream.concat(Stream.of(first), clients.stream().skip(1).map(client -> beside(first, client)))
                .toList();
    }

    /** Now and then a client races the first for its folder or table, with the same command or with another. */
    private Submission beside(Submission first, String client) {
        if (first.mode().detailed() && !first.overwrite() && random.oneIn(3)) {
            Query query = random.oneIn(3) ? first.query() : anyQuery(first.mode());
            return new Submission(client, first.mode(), query, first.out(), false);
        }
        return intoNew(client, SubmitMode.FOLDER, anyQuery(SubmitMode.FOLDER));
    }

    /** Each has a query of its own, so that a reader can tell who won. Jobs on the workers would take turns. */
    private List<Submission> overwriters() {
        boolean folderBefore = previous.mode().detailed() && previous.mode() != SubmitMode.TABLE;
        String out = folderBefore ? previous.out() : "result-" + episodes;
        List<Query> queries = random.some(clients.size(), List.copyOf(EnumSet.range(Query.INNER, Query.FULL_PACKED)));
        return IntStream.range(0, clients.size())
                .mapToObj(i -> new Submission(clients.get(i), SubmitMode.EMBEDDED, queries.get(i), out, true))
                .toList();
    }

    private Submission intoNew(String client, SubmitMode mode, Query query) {
        String out = (mode == SubmitMode.TABLE ? TABLE_PREFIX : "result-") + episodes + "-" + client;
        return new Submission(client, mode, query, mode == SubmitMode.TABLE ? out.replace('-', '_') : out, false);
    }

    /** A join that is refused at once would make the calm time too short. */
    private Query calmQuery() {
        return random.oneOf(List.copyOf(EnumSet.range(Query.INNER, Query.FULL_WITHOUT_PLACEHOLDER)));
    }

    private Query asOfQuery() {
        return random.oneOf(Stream.of(Query.values()).filter(Query::isAsOf).toList());
    }

    private Query unprofiledQuery() {
        return random.oneIn(2) ? Query.FULL_SPILLING : random.oneOf(Query.withSecondRound());
    }

    private Query anyQuery(SubmitMode mode) {
        return random.oneOf(Stream.of(Query.values())
                .filter(query -> query != Query.FULL_SPILLING && !query.isAsOf() && query.suits(mode))
                .toList());
    }
}
