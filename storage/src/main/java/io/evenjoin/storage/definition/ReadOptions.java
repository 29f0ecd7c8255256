package io.evenjoin.storage.definition;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.Serializable;
import java.nio.charset.Charset;
import java.util.Collections;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** How one input's files are read. As in Spark, the case of an option's name does not matter. */
public record ReadOptions(Map<String, String> values) implements Serializable {
    public static final ReadOptions NONE = new ReadOptions(Map.of());
    public static final String FORMAT = "format";

    /** Only in the manifest: the schema that the files were read with, as Spark's JSON. */
    public static final String COLUMNS = "columns";

    private static final Map<String, String> ALIASES = Map.of("delimiter", "sep", "charset", "encoding");

    public ReadOptions {
        Map<String, String> given = values;
        Map<String, String> normal = new TreeMap<>();
        given.forEach((name, value) -> normal.put(key(name), value));
        values = Collections.unmodifiableMap(normal);
    }

    public static ReadOptions inManifest(Map<String, String> options, Side side) {
        return new ReadOptions(options.entrySet().stream()
                .filter(option -> option.getKey().startsWith(prefix(side)))
                .collect(Collectors.toMap(
                        option -> option.getKey().substring(prefix(side).length()), Map.Entry::getValue)));
    }

    public Map<String, String> forManifest(Side side) {
        Map<String, String> options = new TreeMap<>();
        values.forEach((name, value) -> options.put(prefix(side) + name, value));
        return options;
    }

    public ReadOptions with(Map<String, String> overrides) {
        Map<String, String> all = new HashMap<>(values);
        all.putAll(new ReadOptions(overrides).values());
        return new ReadOptions(all);
    }

    public Optional<String> find(String name) {
        return Optional.ofNullable(values.get(key(name)));
    }

    public boolean flag(String name, boolean byDefault) {
        String value = find(name).orElse(String.valueOf(byDefault));
        if (!value.matches("(?i)true|false")) {
            throw invalid(name, "true or false");
        }
        return Boolean.parseBoolean(value);
    }

    public Charset encoding() {
        try {
            return Charset.forName(find("encoding").orElse("UTF-8"));
        } catch (IllegalArgumentException unknown) {
            throw invalid("encoding", "one such as windows-1252 or UTF-16");
        }
    }

    /** How many lines come before the table in each file. */
    public int skippedLines() {
        String count = find("skipRows").orElse("0");
        if (!count.matches("\\d{1,6}")) {
            throw invalid("skipRows", "a number of lines");
        }
        return Integer.parseInt(count);
    }

    public EvenJoinException invalid(String name, String expected) {
        return new EvenJoinException(
                ErrorCode.BAD_OPTION,
                "The option " + name + " is '" + find(name).orElse("") + "'.",
                "Give " + expected + ".");
    }

    private static String key(String name) {
        String lowerCase = name.toLowerCase(Locale.ROOT);
        return ALIASES.getOrDefault(lowerCase, lowerCase);
    }

    private static String prefix(Side side) {
        return ColumnNames.qualifier(side) + "-option.";
    }
}
