package io.evenjoin.spark.shuffle;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import java.io.Serializable;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;

/** The shuffles of a join's rounds so far, by the round that a {@link Fetch} names. */
public record RoundShuffles(Map<Integer, Shuffle> rows, Map<Integer, Shuffle> matches) implements Serializable {
    public static final RoundShuffles NONE = new RoundShuffles(Map.of(), Map.of());

    public RoundShuffles withRows(int round, Shuffle shuffle) {
        return new RoundShuffles(with(rows, round, shuffle), matches);
    }

    /** Adds the matches of the last round. */
    public RoundShuffles withMatches(Shuffle shuffle) {
        return new RoundShuffles(rows, with(matches, lastRound(), shuffle));
    }

    public int lastRound() {
        return Collections.max(rows.keySet());
    }

    public Stream<Shuffle> all() {
        return Stream.concat(rows.values().stream(), matches.values().stream());
    }

    public Shuffle rowsOf(Fetch fetch) {
        return rows.get(fetch.round());
    }

    public Iterator<Frame> readRows(Fetch fetch, TaskContext task) {
        return rowsOf(fetch).read(fetch, task);
    }

    public Iterator<Frame> readMatches(Fetch fetch, TaskContext task) {
        return matches.get(fetch.round()).read(fetch, task);
    }

    private static Map<Integer, Shuffle> with(Map<Integer, Shuffle> byRound, int round, Shuffle shuffle) {
        Map<Integer, Shuffle> more = new TreeMap<>(byRound);
        more.put(round, shuffle);
        return more;
    }
}
