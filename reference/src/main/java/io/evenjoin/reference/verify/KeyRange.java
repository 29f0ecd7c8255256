package io.evenjoin.reference.verify;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of {@code count} equal ranges of DuckDB's hash of the join key. A key's rows are all in one range, in the inputs and
 * in the result, so each range can be verified by itself.
 *
 * @param number from 1 to {@code count}
 */
public record KeyRange(int number, int count) {
    public static final KeyRange ALL = new KeyRange(1, 1);

    private static final Pattern TEXT = Pattern.compile("([1-9]\\d{0,8})/([1-9]\\d{0,8})");

    public static KeyRange parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches() || Integer.parseInt(parts.group(1)) > Integer.parseInt(parts.group(2))) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--key-range is '" + text + "'.",
                    "Write I/N, with I from 1 to N, such as 3/100.");
        }
        return new KeyRange(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
    }

    public boolean isAll() {
        return count == 1;
    }

    /** SQL that is true for the keys in this range. It uses the hash's high bits, since partitions use its remainder. */
    String contains(List<String> keys) {
        return isAll()
                ? "true"
                : "(((hash(%s) >> 32) * %d) >> 32) = %d".formatted(String.join(", ", keys), count, number - 1);
    }

    @Override
    public String toString() {
        return number + "/" + count;
    }
}
