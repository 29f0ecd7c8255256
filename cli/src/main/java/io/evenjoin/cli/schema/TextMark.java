package io.evenjoin.cli.schema;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;

/**
 * What the survey of a table has learnt about a value that holds {@link NumbersAsText}.
 *
 * @param likelyType in SQL. It keeps every value, and is STRING if no other does.
 * @param exactTypes in SQL, those to which Spark may convert it unasked
 * @param spelling if all values are ISO times of one form and offset: that, with 0 for the other digits. Such text has the order of its times.
 * @param hasMidnight whether one of those times is the start of its day
 * @param timeForms those of its values that look like dates or times, in ISO 8601 or not. Only a single one is known exactly.
 * @param fields those of a struct, or of an array's structs. One without such text has no mark.
 */
public record TextMark(
        String likelyType,
        Set<String> exactTypes,
        Optional<String> spelling,
        boolean hasMidnight,
        Set<String> timeForms,
        Map<String, Optional<TextMark>> fields) {
    public static final TextMark UNKNOWN =
            new TextMark("STRING", Set.of(), Optional.empty(), false, Set.of(), Map.of());

    private static final Pattern TIME = Pattern.compile("(\\d{4}([-/.]\\d\\d?){2}|(\\d\\d?[-/.]){2}\\d{4})"
            + "([T ]\\d\\d?(:\\d[\\d:.,]*)?( ?[AP]M)?( ?(Z|UTC|GMT|[-+][\\d:]+))?)?");

    private static final String TYPE = "type";
    private static final String EXACT_TYPES = "exactTypes";
    private static final String MIDNIGHT = "midnight";
    private static final String TIME_FORMS = "timeForms";
    private static final String SPELLING = "spelling";
    private static final String FIELDS = "fields";
    private static final String FIELD = "field.";

    public static TextMark ofFields(Map<String, Optional<TextMark>> fields) {
        return new TextMark(UNKNOWN.likelyType, Set.of(), Optional.empty(), false, Set.of(), fields);
    }

    /** Whether it is a date, perhaps with a time of day. Most other text is ruled out without the pattern. */
    public static boolean looksLikeATime(String value) {
        return value.length() >= "0000-0-0".length()
                && !(Character.isDigit(value.charAt(1))
                        && Character.isDigit(value.charAt(2))
                        && Character.isDigit(value.charAt(4)))
                && Character.isDigit(value.charAt(0))
                && TIME.matcher(value).matches();
    }

    /** The same mark for times that are known to have the order of their text. */
    public TextMark sortable() {
        return new TextMark(likelyType, exactTypes, timeForms.stream().findAny(), hasMidnight, timeForms, fields);
    }

    /** What holds for a value that may come from either. */
    TextMark or(TextMark other) {
        Map<String, Optional<TextMark>> both = new HashMap<>(fields);
        both.keySet().retainAll(other.fields.keySet());
        both.replaceAll((name, mark) -> Stream.of(mark, other.fields.getOrDefault(name, mark))
                .flatMap(Optional::stream)
                .reduce(TextMark::or));
        return new TextMark(
                likelyType.equals(other.likelyType) ? likelyType : UNKNOWN.likelyType,
                exactTypes.stream().filter(other.exactTypes::contains).collect(Collectors.toSet()),
                spelling.equals(other.spelling) ? spelling : Optional.empty(),
                hasMidnight || other.hasMidnight,
                Stream.concat(timeForms.stream(), other.timeForms.stream()).collect(Collectors.toSet()),
                both);
    }

    Optional<TextMark> field(String name) {
        return fields.getOrDefault(name, Optional.of(this));
    }

    /** The mark of a piece of each value. Whoever cuts a time treats it as text. */
    TextMark cut() {
        return new TextMark(likelyType, exactTypes, spelling, hasMidnight, Set.of(), fields);
    }

    /** The mark of its values' first characters, up to the day. */
    TextMark withoutTime() {
        return new TextMark(likelyType, exactTypes, spelling, false, Set.of(), fields);
    }

    Metadata toMetadata() {
        MetadataBuilder stored = new MetadataBuilder()
                .putString(TYPE, likelyType)
                .putStringArray(EXACT_TYPES, exactTypes.stream().sorted().toArray(String[]::new))
                .putBoolean(MIDNIGHT, hasMidnight)
                .putStringArray(TIME_FORMS, timeForms.stream().sorted().toArray(String[]::new))
                .putStringArray(FIELDS, fields.keySet().stream().sorted().toArray(String[]::new));
        spelling.ifPresent(form -> stored.putString(SPELLING, form));
        fields.forEach((name, mark) -> mark.ifPresent(inner -> stored.putMetadata(FIELD + name, inner.toMetadata())));
        return stored.build();
    }

    static TextMark of(Metadata stored) {
        return new TextMark(
                stored.getString(TYPE),
                Set.of(stored.getStringArray(EXACT_TYPES)),
                Optional.of(SPELLING).filter(stored::contains).map(stored::getString),
                stored.getBoolean(MIDNIGHT),
                Set.of(stored.getStringArray(TIME_FORMS)),
                Stream.of(stored.getStringArray(FIELDS))
                        .collect(Collectors.toMap(
                                name -> name,
                                name -> Optional.of(FIELD + name)
                                        .filter(stored::contains)
                                        .map(key -> of(stored.getMetadata(key))))));
    }

    /** The form of an ISO time: its offset, and 0 for each other digit. */
    public static String spellingOf(String time) {
        char[] form = time.toCharArray();
        for (int i = 0; i < form.length && (i < "0000-00-00".length() || (form[i] != '+' && form[i] != '-')); i++) {
            form[i] = form[i] >= '0' && form[i] <= '9' ? '0' : form[i];
        }
        return new String(form);
    }
}
