package io.evenjoin.reference.convert;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.storage.definition.ColumnNames;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hive.ql.exec.vector.ColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.ListColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.MapColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.StructColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.TimestampColumnVector;
import org.apache.hadoop.hive.ql.exec.vector.VectorizedRowBatch;
import org.apache.hadoop.hive.serde2.io.DateWritable;
import org.apache.hadoop.io.BytesWritable;
import org.apache.hadoop.io.FloatWritable;
import org.apache.hadoop.io.LongWritable;
import org.apache.orc.OrcConf;
import org.apache.orc.OrcFile;
import org.apache.orc.Reader;
import org.apache.orc.RecordReader;
import org.apache.orc.mapred.OrcMapredRecordReader;
import org.apache.orc.mapred.OrcStruct;
import org.apache.orc.mapred.OrcTimestamp;

/** DuckDB has no reader of ORC, so ORC's own writes the rows as JSON. Each value is text, which DuckDB casts. */
final class OrcAsJson {
    private OrcAsJson() {}

    /** @param schema the table's, as Spark's JSON */
    static void write(Path file, JsonNode schema, Configuration hadoop, Writer target) throws IOException {
        ObjectMapper json = new ObjectMapper();
        try (Reader reader = OrcFile.createReader(file, optionsFor(file, hadoop));
                RecordReader rows = reader.rows()) {
            VectorizedRowBatch batch = reader.getSchema().createRowBatch();
            StructColumnVector columns = new StructColumnVector(batch.getMaxSize(), batch.cols);
            while (rows.nextBatch(batch)) {
                countNanosForward(columns);
                for (int i = 0; i < batch.size; i++) {
                    Object row = OrcMapredRecordReader.nextValue(columns, i, reader.getSchema(), null);
                    target.append(json.writeValueAsString(plain(row, schema))).append('\n');
                }
            }
        }
    }

    /** Before 1970, Arrow writes negative nanoseconds, which Java's timestamps refuse. */
    private static void countNanosForward(ColumnVector... vectors) {
        for (ColumnVector vector : vectors) {
            if (vector instanceof StructColumnVector struct) {
                countNanosForward(struct.fields);
            } else if (vector instanceof ListColumnVector list) {
                countNanosForward(list.child);
            } else if (vector instanceof MapColumnVector map) {
                countNanosForward(map.keys, map.values);
            } else if (vector instanceof TimestampColumnVector times) {
                for (int i = 0; i < times.nanos.length; i++) {
                    Instant time = Instant.ofEpochMilli(times.time[i] - TimeUnit.NANOSECONDS.toMillis(times.nanos[i]))
                            .plusNanos(times.nanos[i]);
                    times.time[i] = time.toEpochMilli();
                    times.nanos[i] = time.get(ChronoField.NANO_OF_SECOND);
                }
            }
        }
    }

    /** Only Java's writer has Julian dates without saying so, and only Spark's timestamps are in the machine's zone. */
    private static OrcFile.ReaderOptions optionsFor(Path file, Configuration hadoop) throws IOException {
        Configuration settings = new Configuration(hadoop);
        try (Reader reader = OrcFile.createReader(file, OrcFile.readerOptions(hadoop))) {
            boolean isOfJava =
                    reader.getFileTail().getFooter().getWriter() == OrcFile.WriterImplementation.ORC_JAVA.getId();
            OrcConf.PROLEPTIC_GREGORIAN_DEFAULT.setBoolean(settings, !isOfJava);
            return OrcFile.readerOptions(settings)
                    .convertToProlepticGregorian(true)
                    .useUTCTimestamp(!reader.hasMetadataValue("org.apache.spark.version"));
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
