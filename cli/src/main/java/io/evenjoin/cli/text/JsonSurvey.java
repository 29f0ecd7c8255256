package io.evenjoin.cli.text;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.evenjoin.cli.schema.UnreadableColumns;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.spark.shim.CatalystRules;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.InputText;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Checks every record of a JSON file, and notes what its fields hold. Spark reads one value from each line, or under
 * {@code multiLine} from each file, and silently drops any other. So the layout is found here, and never taken on trust.
 */
public final class JsonSurvey {
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private static final String LAYOUTS = "Write one object on each line, or make each file one array of objects.";

    private final Path file;
    private final DeclaredTypes declared;
    private final JsonShape records = new JsonShape();
    private final Map<String, Optional<Check>> checks = new HashMap<>();
    private long values;
    private boolean isByLine = true;

    private record Check(DataType type, Predicate<String> fits) {
        /** As text, Spark would spell a fraction or an object anew. */
        boolean passes(JsonToken token, String text) {
            boolean isOfKind = type instanceof StringType
                    ? token != JsonToken.VALUE_NUMBER_FLOAT
                    : (token == JsonToken.VALUE_STRING) == CatalystRules.isDatetime(type)
                            || type instanceof DecimalType;
            return token == JsonToken.VALUE_NULL || (token.isScalarValue() && isOfKind && fits.test(text));
        }
    }

    private JsonSurvey(Path file, DeclaredTypes declared) {
        this.file = file;
        this.declared = declared;
    }

    public static TextLayout of(TableFiles table, ReadOptions options, ZoneId zone, Configuration hadoop)
            throws IOException {
        DeclaredTypes declared = new DeclaredTypes(options, zone);
        List<JsonSurvey> files = TextErrors.readAll(table, options.encoding(), file -> {
            try (JsonParser json = JSON.createParser(InputText.open(file, options, hadoop))) {
                return new JsonSurvey(file, declared).read(json);
            }
        });
        boolean isByLine = files.stream().allMatch(each -> each.isByLine);
        JsonShape all = new JsonShape();
        for (JsonSurvey each : files) {
            if (!isByLine && each.values > 1) {
                throw malformed(
                        each.file,
                        "several JSON values, but not every value of its table has a line to itself",
                        LAYOUTS);
            }
            all.add(each.records);
        }
        return new TextLayout(
                schema(all, declared, table.root()),
                options,
                new JsonFormat(options),
                options.with(TextLayout.STRICT)
                        .with(Map.of("multiLine", String.valueOf(!isByLine)))
                        .values());
    }

    private static StructType schema(JsonShape records, DeclaredTypes declared, Path table) {
        if (records.names().isEmpty()) {
            declared.names().forEach(records::child);
        }
        if (records.names().isEmpty()) {
            throw malformed(table, "no field", "Give an empty table's columns, as in --option 'schema=id BIGINT'.");
        }
        records.nameInTwoCases().ifPresent(problem -> {
            throw malformed(table, problem, "Rename one of them.");
        });
        declared.requireAmong(records.names(), table);
        return DataTypes.createStructType(records.names().stream()
                .map(name -> column(name, records.child(name), declared))
                .toList());
    }

    private static StructField column(String name, JsonShape shape, DeclaredTypes declared) {
        return shape.conflict()
                .map(conflict -> UnreadableColumns.field(
                        name,
                        DataTypes.StringType,
                        "The column '" + name + "' has " + conflict + ".",
                        "Leave it out, as with --select. To read whole numbers beside text, give --option 'schema="
                                + name + " STRING'."))
                .or(() -> declared.of(name).map(type -> DataTypes.createStructField(name, type, true)))
                .orElseGet(() -> shape.field(name));
    }

    private JsonSurvey read(JsonParser json) throws IOException {
        for (int lastLine = 0; json.nextToken() != null; values++) {
            int firstLine = lineOf(json);
            if (json.isExpectedStartArrayToken()) {
                while (json.nextToken() != JsonToken.END_ARRAY) {
                    addRecord(json);
                }
            } else {
                addRecord(json);
            }
            isByLine &= firstLine != lastLine && lineOf(json) == firstLine;
            lastLine = lineOf(json);
        }
        return this;
    }

    private void addRecord(JsonParser json) throws IOException {
        if (!json.isExpectedStartObjectToken()) {
            throw TextErrors.atLine(file, lineOf(json), "has a row that is not a JSON object.", LAYOUTS);
        }
        while (json.nextValue() != JsonToken.END_OBJECT) {
            String name = json.currentName();
            JsonShape column = records.child(name);
            Optional<Check> check = checks.computeIfAbsent(
                    name, any -> declared.of(name).map(type -> new Check(type, declared.fits(type))));
            if (check.isEmpty()) {
                column.add(json, file);
                continue;
            }
            JsonShape.requireWholeCharacters(json, file);
            if (!check.get().passes(json.currentToken(), json.getText())) {
                throw declared.misfit(
                        file,
                        lineOf(json),
                        name,
                        json.hasToken(JsonToken.VALUE_STRING) ? '"' + json.getText() + '"' : json.getText());
            }
        }
    }

    private static int lineOf(JsonParser json) {
        return json.currentTokenLocation().getLineNr();
    }

    private static EvenJoinException malformed(Path where, String what, String remedy) {
        return new EvenJoinException(ErrorCode.MALFORMED_INPUT, where + " has " + what + ".", remedy);
    }
}
