package io.evenjoin.storage.table;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.ReadOptions;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileStatus;

/** The formats of files that the command line reads, each with the options that it allows. */
public enum InputFormat {
    CSV(
            "csv|tsv",
            "schema inferSchema header sep quote escape encoding skipRows trim nullValue multiLine dateFormat timestampFormat timestampNTZFormat"),
    JSON("json|jsonl|ndjson", "schema multiLine dateFormat timestampFormat timestampNTZFormat"),
    ORC("orc", ""),
    PARQUET("parquet", "");

    private final Pattern fileName;
    private final String options;

    InputFormat(String extensions, String options) {
        fileName = Pattern.compile("(?is).*\\.(" + extensions + ")(\\.(gz|bz2|deflate|snappy|lz4))?");
        this.options = (ReadOptions.FORMAT + " " + options).strip();
    }

    /** The format that the options or else the files' names give. Parquet's files may have any other name. */
    public static InputFormat of(TableFiles table, ReadOptions options) {
        InputFormat format = options.find(ReadOptions.FORMAT).isPresent() ? namedIn(options) : byNames(table);
        List<String> allowed = List.of(format.options.split(" ", -1));
        for (String name : options.values().keySet()) {
            if (allowed.stream().noneMatch(name::equalsIgnoreCase)) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "%s is read as %s, which does not take the option '%s'.".formatted(table.root(), format, name),
                        "It takes " + String.join(", ", allowed)
                                + ". For one table only, use --left-option or --right-option, or in sql --option TABLE.KEY=VALUE.");
            }
        }
        return format;
    }

    public static InputFormat namedIn(ReadOptions options) {
        String name = options.find(ReadOptions.FORMAT).orElse(PARQUET.name());
        return Stream.of(values())
                .filter(format -> format.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> options.invalid(ReadOptions.FORMAT, "parquet, csv, json or orc"));
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }

    private static InputFormat byNames(TableFiles table) {
        FileStatus first = table.files().get(0);
        InputFormat format = byName(first);
        for (FileStatus file : table.files()) {
            if (byName(file) != format) {
                throw new EvenJoinException(
                        ErrorCode.UNSUPPORTED_FORMAT,
                        "By their names, " + first.getPath() + " and " + file.getPath() + " have different formats.",
                        "Move one out of the table's folder, or give the format of both, as in --option format=csv.");
            }
        }
        return format;
    }

    private static InputFormat byName(FileStatus file) {
        return Stream.of(values())
                .filter(format ->
                        format.fileName.matcher(file.getPath().getName()).matches())
                .findFirst()
                .orElse(PARQUET);
    }
}
