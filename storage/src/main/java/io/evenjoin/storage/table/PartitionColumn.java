package io.evenjoin.storage.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Serializable;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A column whose values are in folder names, as in {@code day=2027-01-04}.
 *
 * @param escapedName the name as the folders spell it
 */
public record PartitionColumn(String escapedName, PartitionType type) implements Serializable {
    private static final String NULL = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern ESCAPES = Pattern.compile("(?:%\\p{XDigit}{2})++");

    public String name() {
        return unescaped(escapedName);
    }

    /** The value in a folder's name, unless it is null. */
    public static Optional<String> valueIn(String folder) {
        return Optional.of(folder.substring(folder.indexOf('=') + 1))
                .filter(value -> !value.equals(NULL))
                .map(PartitionColumn::unescaped);
    }

    /**
     * Decodes percent escapes as UTF-8. Arrow, Polars and DuckDB escape each byte of a letter such as ü, and Spark
     * would decode each byte as a letter.
     */
    public static String unescaped(String text) {
        return ESCAPES.matcher(text)
                .replaceAll(escapes -> Matcher.quoteReplacement(
                        new String(HexFormat.of().withPrefix("%").parseHex(escapes.group()), UTF_8)));
    }
}
