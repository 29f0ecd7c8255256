package io.evenjoin.core.profile;

import static java.util.stream.Collectors.groupingBy;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Estimates of the keys' frequencies, made before any row moves. They affect speed only: any profile gives the same
 * result.
 *
 * @param unseenRows how many rows a key may have beyond its estimate
 * @param keys estimates for the frequent keys
 * @param band some rows of all keys, if the join has a band
 * @param lowKeys all rows of some keys
 */
public record Profile(
        Both<Long> rows, Both<Long> unseenRows, List<KeyCount> keys, Both<BandRows> band, Both<LowKeys> lowKeys)
        implements Serializable {
    public static final Profile EMPTY = new Profile(new Both<>(0L, 0L), new Both<>(0L, 0L), List.of());

    public Profile(Both<Long> rows, Both<Long> unseenRows, List<KeyCount> keys) {
        this(rows, unseenRows, keys, Both.of(side -> BandRows.NONE));
    }

    public Profile(Both<Long> rows, Both<Long> unseenRows, List<KeyCount> keys, Both<BandRows> band) {
        this(rows, unseenRows, keys, band, Both.of(side -> LowKeys.NONE));
    }

    /** Stands in for a sample that was given up. Once it is scaled, it has the right number of rows and no keys. */
    public static Profile ofUnseen(Side side) {
        return new Profile(new Both<>(side.of(1L, 0L), side.of(0L, 1L)), EMPTY.unseenRows, List.of());
    }

    /** Extrapolates the profile of a sample of one side to a table of this many rows. */
    public Profile scaledTo(long allRows) {
        double factor = (double) allRows / (double) Math.max(1, rows.left() + rows.right());
        return new Profile(
                rows.map(each -> each == 0 ? 0 : allRows),
                unseenRows.map(each -> Math.round(each * factor)),
                keys.stream()
                        .map(key -> new KeyCount(
                                key.hash(), Math.round(key.leftRows() * factor), Math.round(key.rightRows() * factor)))
                        .toList(),
                band,
                lowKeys);
    }

    /** Divides the keys by hash. All else is in the first part, so that the parts merge to this profile. */
    public List<Profile> split(int parts) {
        Map<Integer, List<KeyCount>> byPart = keys.stream().collect(groupingBy(key -> Key.reduce(key.hash(), parts)));
        return IntStream.range(0, parts)
                .mapToObj(part -> {
                    Profile rest = part == 0 ? this : EMPTY;
                    return new Profile(
                            rest.rows, rest.unseenRows, byPart.getOrDefault(part, List.of()), rest.band, rest.lowKeys);
                })
                .toList();
    }

    /** Keeps at most this many keys: those with the most rows and pairs. */
    public Profile withHeaviest(int mostKeys) {
        Comparator<KeyCount> heaviestFirst =
                Comparator.comparingDouble(key -> -(key.leftRows() + 1.0) * (key.rightRows() + 1.0));
        return new Profile(
                rows,
                unseenRows,
                keys.stream()
                        .sorted(heaviestFirst.thenComparingLong(KeyCount::hash))
                        .limit(mostKeys)
                        .toList(),
                band,
                lowKeys);
    }

    /** Returns the profile of all the rows that these describe. */
    public static Profile merge(Collection<Profile> parts) {
        Map<Long, KeyCount> keys = new HashMap<>();
        parts.forEach(part -> part.keys.forEach(key -> keys.merge(key.hash(), key, KeyCount::plus)));
        return new Profile(
                Both.of(side ->
                        parts.stream().mapToLong(part -> part.rows.on(side)).sum()),
                Both.of(side -> parts.stream()
                        .mapToLong(part -> part.unseenRows.on(side))
                        .sum()),
                new ArrayList<>(keys.values()),
                Both.of(side -> BandRows.concat(
                        parts.stream().map(part -> part.band.on(side)).toList())),
                Both.of(side -> LowKeys.merge(
                        parts.stream().map(part -> part.lowKeys.on(side)).toList())));
    }
}
