package io.evenjoin.cli.text;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.evenjoin.cli.schema.EmptyColumns;
import io.evenjoin.cli.schema.NumbersAsText;
import io.evenjoin.cli.schema.TextMark;
import java.io.IOException;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;

/** What one place in JSON records holds, over all of them. */
final class JsonShape {
    private enum Kind {
        TEXT,
        NUMBER,
        BOOLEAN,
        ARRAY,
        OBJECT
    }

    private final Map<Kind, String> firstSeen = new EnumMap<>(Kind.class);
    private final NumberRange numbers = new NumberRange();
    private final CsvColumn strings = new CsvColumn();

    /** An object's fields, or under the empty name an array's elements. */
    private final Map<String, JsonShape> children = new LinkedHashMap<>();

    JsonShape child(String name) {
        return children.computeIfAbsent(name, any -> new JsonShape());
    }

    Set<String> names() {
        return children.keySet();
    }

    /** Reads the value at which the parser stands. */
    void add(JsonParser json, Path file) throws IOException {
        JsonToken token = json.currentToken();
        if (token == JsonToken.START_OBJECT) {
            note(Kind.OBJECT, json, file);
            while (json.nextValue() != JsonToken.END_OBJECT) {
                child(json.currentName()).add(json, file);
            }
        } else if (token == JsonToken.START_ARRAY) {
            note(Kind.ARRAY, json, file);
            while (json.nextToken() != JsonToken.END_ARRAY) {
                child("").add(json, file);
            }
        } else if (token.isNumeric()) {
            note(Kind.NUMBER, json, file);
            if (json.isNaN()) {
                numbers.addDouble();
            } else {
                numbers.add(json.getText());
            }
        } else if (token != JsonToken.VALUE_NULL) {
            note(token.isBoolean() ? Kind.BOOLEAN : Kind.TEXT, json, file);
            requireWholeCharacters(json, file);
            strings.add(json.getText());
        }
    }

    /** Spark would read half of a surrogate pair as a question mark. */
    static void requireWholeCharacters(JsonParser json, Path file) throws IOException {
        if (json.getText()
                .codePoints()
                .anyMatch(point -> point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE)) {
            throw TextErrors.atLine(
                    file,
                    json.currentTokenLocation().getLineNr(),
                    "has a string with half of a surrogate pair, which UTF-8 cannot hold.",
                    "Remove or complete that escape.");
        }
    }

    void add(JsonShape other) {
        other.firstSeen.forEach(firstSeen::putIfAbsent);
        numbers.add(other.numbers);
        strings.add(other.strings);
        other.children.forEach((name, shape) -> child(name).add(shape));
    }

    /** Why no type holds these values, as the object of "has". */
    Optional<String> conflict() {
        if (firstSeen.size() > 1) {
            return Optional.of(String.join(", and ", firstSeen.values()));
        }
        if (numbers.type().isEmpty()) {
            return Optional.of("numbers with more digits than any type holds, such as " + firstSeen.get(Kind.NUMBER)
                    + " or a later one");
        }
        return nameInTwoCases()
                .or(() -> children.values().stream()
                        .flatMap(child -> child.conflict().stream())
                        .findFirst());
    }

    Optional<String> nameInTwoCases() {
        Set<String> seen = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        return names().stream()
                .filter(name -> !seen.add(name))
                .findFirst()
                .map(name -> "the field '" + name + "' in two spellings, which SQL cannot tell apart");
    }

    /** The column, if there is no conflict. */
    StructField field(String name) {
        if (firstSeen.isEmpty()) {
            return EmptyColumns.field(name);
        }
        return NumbersAsText.field(name, type(), mark());
    }

    private Optional<TextMark> mark() {
        if (firstSeen.containsKey(Kind.ARRAY)) {
            return child("").mark();
        }
        Map<String, Optional<TextMark>> fields = new LinkedHashMap<>();
        children.forEach((name, shape) -> fields.put(name, shape.mark()));
        return fields.values().stream().anyMatch(Optional::isPresent)
                ? Optional.of(TextMark.ofFields(fields))
                : strings.markAsText();
    }

    /** Parquet has no struct without fields, so that is the text {@code {}}. */
    private DataType type() {
        return switch (firstSeen.keySet().stream().findFirst().orElse(Kind.TEXT)) {
            case TEXT -> DataTypes.StringType;
            case NUMBER -> numbers.type().orElseThrow();
            case BOOLEAN -> DataTypes.BooleanType;
            case ARRAY -> DataTypes.createArrayType(child("").type());
            case OBJECT ->
                children.isEmpty()
                        ? DataTypes.StringType
                        : DataTypes.createStructType(names().stream()
                                .map(name -> DataTypes.createStructField(
                                        name, children.get(name).type(), true))
                                .toList());
        };
    }

    private void note(Kind kind, JsonParser json, Path file) {
        if (!firstSeen.containsKey(kind)) {
            firstSeen.put(
                    kind,
                    "a JSON %s on line %d of %s"
                            .formatted(
                                    kind.name().toLowerCase(Locale.ROOT),
                                    json.currentTokenLocation().getLineNr(),
                                    file));
        }
    }
}
