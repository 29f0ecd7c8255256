package io.evenjoin.spark.catalog;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.unsafe.types.UTF8String;
import scala.Option;

/** A partition's value as readers take it when they infer its type from the folders' names. */
public final class InferredPartitionValue {
    private static final Pattern NUMBER = Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,3})?");
    private static final Pattern HEXADECIMAL = Pattern.compile("0[xX]\\p{XDigit}{1,15}");
    private static final Pattern DATE_OR_TIMESTAMP = Pattern.compile("\\d{4}-\\d\\d?-\\d\\d?([ T].*)?");
    private static final Pattern BOOLEAN = Pattern.compile("(?i)true|false");
    private static final String NULL_OF_DUCKDB = "NULL";

    private InferredPartitionValue() {}

    /** One text for all texts of a value, such as 1.50 and 1.5, or a date and its midnight. */
    public static String of(String text, String timeZone) {
        String bare = text.strip();
        if (NUMBER.matcher(bare).matches()) {
            return new BigDecimal(bare).stripTrailingZeros().toString();
        }
        if (HEXADECIMAL.matcher(bare).matches()) {
            return of(Long.decode(bare).toString(), timeZone);
        }
        if (DATE_OR_TIMESTAMP.matcher(bare).matches()) {
            Option<Object> micros =
                    DateTimeUtils.stringToTimestamp(UTF8String.fromString(bare), DateTimeUtils.getZoneId(timeZone));
            return micros.isEmpty()
                    ? text
                    : DateTimeUtils.microsToInstant((Long) micros.get()).toString();
        }
        if (BOOLEAN.matcher(text).matches()) {
            return text.toLowerCase(Locale.ROOT);
        }
        return text.equalsIgnoreCase(NULL_OF_DUCKDB) ? ExternalCatalogUtils.DEFAULT_PARTITION_NAME() : text;
    }
}
