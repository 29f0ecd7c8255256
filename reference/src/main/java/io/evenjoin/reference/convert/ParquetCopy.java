package io.evenjoin.reference.convert;

import static io.evenjoin.reference.duckdb.DuckDb.identifier;
import static io.evenjoin.reference.duckdb.DuckDb.literal;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.InputFormat;
import io.evenjoin.storage.table.InputText;
import io.evenjoin.storage.table.TableFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;

/**
 * Copies a table into DuckDB's scratch folder as Parquet. DuckDB parses a tidied copy of CSV and JSON. Only the options and the
 * columns' names and types come from the manifest.
 */
public record ParquetCopy(DuckDb duckDb, Configuration hadoop, ReadOptions options) {
    public static boolean isNeededFor(ReadOptions options) {
        return InputFormat.namedIn(options) != InputFormat.PARQUET;
    }

    public TableFiles of(TableFiles table) throws IOException, SQLException {
        Path folder = Files.createTempDirectory(duckDb.scratch(), "table").toAbsolutePath();
        Path text = Files.createTempFile(duckDb.scratch(), "text", null);
        JsonNode schema =
                new ObjectMapper().readTree(options.find(ReadOptions.COLUMNS).orElse("{}"));
        for (FileStatus file : table.files()) {
            try (Writer target = Files.newBufferedWriter(text)) {
                writeText(file, schema, target);
            }
            Path copy = Files.createDirectories(folder.resolve(String.join("/", table.foldersOf(file))))
                    .resolve(UUID.randomUUID() + ".parquet");
            duckDb.execute("COPY (" + query(text, schema) + ") TO " + literal(copy.toString()) + " (FORMAT parquet)");
        }
        Files.delete(text);
        return TableFiles.list(hadoop, "file:" + folder);
    }

    private void writeText(FileStatus file, JsonNode schema, Writer target) throws IOException {
        if (InputFormat.namedIn(options) == InputFormat.ORC) {
            OrcAsJson.write(file.getPath(), schema, hadoop, target);
            return;
        }
        try (BufferedReader source = InputText.open(file.getPath(), options, hadoop)) {
            if (InputFormat.namedIn(options) == InputFormat.CSV) {
                new TidyCsv(options, schema.path("fields").size()).copy(source, target);
            } else {
                TidyJson.copy(source, target);
            }
        }
    }

    private String query(Path text, JsonNode schema) {
        Map<String, String> types = new DuckDbTypes("BLOB").ofColumns(schema);
        if (InputFormat.namedIn(options) == InputFormat.CSV) {
            return new CsvQuery(options).of(text, types);
        }
        // Only a cast from text decodes the escapes of bytes.
        return "SELECT %s FROM read_json(%s, format = 'auto', records = true, hive_partitioning = false, columns = {%s})"
                .formatted(
                        each(
                                types,
                                (name, type) ->
                                        new TextCasts(options).of(identifier(name), type) + " AS " + identifier(name)),
                        literal(text.toString()),
                        each(
                                new DuckDbTypes("VARCHAR").ofColumns(schema),
                                (name, type) ->
                                        literal(name) + ": " + literal(TextCasts.isTime(type) ? "VARCHAR" : type)));
    }

    private static String each(Map<String, String> types, BinaryOperator<String> sql) {
        return types.entrySet().stream()
                .map(column -> sql.apply(column.getKey(), column.getValue()))
                .collect(Collectors.joining(", "));
    }
}
