package io.evenjoin.reference.convert;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.storage.definition.ColumnNames;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.Writer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hive.serde2.io.DateWritable;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.FloatWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.orc.OrcFile;
import org.apache.orc.Reader;
import org.apache.orc.mapred.OrcStruct;
import org.apache.orc.mapred.OrcTimestamp;
import org.apache.orc.mapreduce.OrcMapreduceRecordReader;

/** DuckDB has no reader of ORC, so ORC's own writes the rows as JSON. Each value is text, which DuckDB casts. */
final class OrcAsJson {
    private OrcAsJson() {}

    /** @param schema the table's, as Spark's JSON */
    static void write(Path file, JsonNode schema, Configuration hadoop, Writer target) throws IOException {
        ObjectMapper json = new ObjectMapper();
        try (Reader reader =
                        OrcFile.createReader(file, OrcFile.readerOptions(hadoop).convertToProlepticGregorian(true));
                OrcMapreduceRecordReader<OrcStruct> rows = new OrcMapreduceRecordReader<>(reader, reader.options())) {
            while (rows.nextKeyValue()) {
                target.append(json.writeValueAsString(plain(rows.getCurrentValue(), schema)))
                        .append('\n');
            }
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static Object plain(Object value, JsonNode type) {
        if (value instanceof OrcStruct struct) {
            Map<String, Object> fields = new HashMap<>();
            for (JsonNode field : type.path("fields")) {
                String name = field.path("name").asText();
                ColumnNames.find(name, struct.getSchema().getFieldNames())
                        .ifPresent(own -> fields.put(name, plain(struct.getFieldValue(own), field.path("type"))));
            }
            return fields;
        }
        if (value instanceof List<?> list) {
            return list.stream()
                    .map(element -> plain(element, type.path("elementType")))
                    .toList();
        }
        if (value instanceof Map<?, ?> map) {
            Map<Object, Object> entries = new LinkedHashMap<>();
            map.forEach((key, entry) ->
                    entries.put(plain(key, type.path("keyType")), plain(entry, type.path("valueType"))));
            return entries;
        }
        return value == null ? null : text(value, type.asText());
    }

    private static String text(Object value, String type) {
        if (value instanceof BytesWritable bytes) {
            return HexFormat.of().withPrefix("\\x").formatHex(bytes.copyBytes());
        }
        if (value instanceof DateWritable date) {
            return LocalDate.ofEpochDay(date.getDays()).toString();
        }
        if (value instanceof OrcTimestamp time) {
            return time.toInstant().toString();
        }
        if (value instanceof FloatWritable number) {
            return Double.toString(number.get());
        }
        // Spark stores a timestamp without a zone as its microseconds.
        return value instanceof LongWritable micros && type.equals("timestamp_ntz")
                ? Instant.EPOCH.plus(micros.get(), ChronoUnit.MICROS).toString()
                : value.toString();
    }
}
