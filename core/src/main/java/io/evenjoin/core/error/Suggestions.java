package io.evenjoin.core.error;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Suggests the nearest known name for a misspelt one, by edit distance. */
public final class Suggestions {
    private static final int MAX_LISTED = 30;

    private Suggestions() {}

    /** A remedy: the nearest name if one is near, or else all of them. */
    public static String remedy(String misspelt, Collection<String> names) {
        return nearest(misspelt, names)
                .map(name -> "Did you mean '" + name + "'?")
                .orElseGet(() -> names.stream()
                        .limit(MAX_LISTED)
                        .collect(Collectors.joining(", ", "Choose from: ", names.size() > MAX_LISTED ? ", ..." : ".")));
    }

    public static Optional<String> nearest(String misspelt, Collection<String> names) {
        int tolerance = Math.max(Math.min(2, misspelt.length() - 1), misspelt.length() / 3);
        return names.stream()
                .min(Comparator.comparingInt(name -> distance(misspelt, name)))
                .filter(name -> distance(misspelt, name) <= tolerance);
    }

    private static int distance(String one, String other) {
        return LevenshteinDistance.getDefaultInstance()
                .apply(one.toLowerCase(Locale.ROOT), other.toLowerCase(Locale.ROOT));
    }
}
