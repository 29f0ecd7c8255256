package io.evenjoin.reference.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;

/**
 * The values that a file's footer declares to be Julian before 1582, as Spark 2 wrote them. Each method gives the SQL
 * of the Gregorian value that is spelt the same.
 *
 * @param zone the writer's time zone, which decides how an instant was spelt
 */
record LegacyCalendar(boolean hasDatesAndInstants, boolean hasInt96, String zone) {
    static final LegacyCalendar NONE = new LegacyCalendar(false, false, "UTC");

    private static final String PREFIX = "org.apache.spark.";

    static LegacyCalendar of(Map<String, String> footer) {
        String version = footer.get(PREFIX + "version");
        return version == null
                ? NONE
                : new LegacyCalendar(
                        version.compareTo("3.0.0") < 0 || footer.containsKey(PREFIX + "legacyDateTime"),
                        version.compareTo("3.1.0") < 0 || footer.containsKey(PREFIX + "legacyINT96"),
                        footer.getOrDefault(PREFIX + "timeZone", NONE.zone));
    }

    /** Three of four Julian centuries have a leap day more. The day -719,470 is the Julian 1 March of the year 0. */
    String date(String value) {
        String century = "floor((%s - DATE '1970-01-01' + 719470) / 36525)".formatted(value);
        return hasDatesAndInstants
                ? "CASE WHEN %1$s < DATE '1582-10-15' THEN %1$s + (2 - %2$s + floor(%2$s / 4))::INTEGER ELSE %1$s END"
                        .formatted(value, century)
                : value;
    }

    String instant(String value) {
        return hasDatesAndInstants ? rebased(value) : value;
    }

    String int96(String value) {
        return hasInt96 ? rebased(value) : value;
    }

    /** The shifts also depend on a zone's offsets before 1900, so they come from Spark's table. */
    private String rebased(String instant) {
        JsonNode steps = Shifts.of(zone);
        int last = steps.get("diffs").size() - 1;
        StringBuilder seconds = new StringBuilder("CASE");
        for (int step = last; step > 0; step--) {
            seconds.append(" WHEN epoch_us(%s) >= %d000000 THEN %d"
                    .formatted(
                            instant,
                            steps.get("switches").get(step).asLong(),
                            steps.get("diffs").get(step).asLong()));
        }
        return "make_timestamptz(epoch_us(%s) + 1000000::BIGINT * %s ELSE %d END)"
                .formatted(instant, seconds, steps.get("diffs").get(0).asLong());
    }

    private static final class Shifts {
        private static final JsonNode ZONES = load();

        static JsonNode of(String zone) {
            for (JsonNode each : ZONES) {
                if (each.get("tz").asText().equals(zone)) {
                    return each;
                }
            }
            return of(NONE.zone);
        }

        private static JsonNode load() {
            try (InputStream json = Shifts.class.getResourceAsStream("/julian-gregorian-rebase-micros.json")) {
                return new ObjectMapper().readTree(json);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
