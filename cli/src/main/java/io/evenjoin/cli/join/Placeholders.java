package io.evenjoin.cli.join;

import static org.apache.spark.sql.functions.not;

import io.evenjoin.cli.table.ValueParser;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;

/** The values of {@code --never-match}. Each applies to every key column whose type can hold it. */
final class Placeholders {
    private Placeholders() {}

    static Stream<Column> excludedFrom(KeyColumn key, List<String> placeholders) {
        return placeholders.stream()
                .filter(placeholder -> fits(placeholder, key.type()))
                .map(placeholder ->
                        not(key.column().eqNullSafe(functions.lit(placeholder).cast(key.type()))));
    }

    static void requireUsable(List<String> placeholders, List<KeyColumn> keys) {
        for (String placeholder : placeholders) {
            if (keys.stream().noneMatch(key -> fits(placeholder, key.type()))) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "--never-match '" + placeholder + "' is not a value that a key column can hold.",
                        "Give a value of the type " + keys.get(0).type().simpleString() + ".");
            }
        }
    }

    private static boolean fits(String placeholder, DataType type) {
        // A cast to a decimal rounds, and the rounded value is a different key.
        return ValueParser.parse(placeholder, type)
                .filter(held -> !(held instanceof Decimal decimal)
                        || decimal.toJavaBigDecimal().compareTo(new BigDecimal(placeholder.strip())) == 0)
                .isPresent();
    }
}
