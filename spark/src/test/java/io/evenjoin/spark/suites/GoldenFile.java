package io.evenjoin.spark.suites;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One of Spark's files of SQL statements, with the output that Spark's developers recorded for each. */
record GoldenFile(String name) {
    private static final Path INPUTS = Suites.FILES.resolve("sql-tests/inputs");
    private static final Pattern SETTINGS = Pattern.compile("^--SET (.*)$", Pattern.MULTILINE);

    /** @param output the rows, or the class of an exception and its details */
    record Statement(String sql, String schema, String output) {
        /** Its output is the text of a plan, with the ids of its columns in it. */
        boolean showsPlan() {
            return sql.startsWith("EXPLAIN");
        }

        /** A LIMIT or OFFSET right after an IN subquery, with no ORDER BY: which rows it keeps is the plan's choice. */
        boolean keepsAnyRows() {
            return sql.matches(
                    "(?s)SELECT \\*\\s+FROM\\s+t1\\s+WHERE\\s+\\w+ (NOT )?IN \\(.*\\)(\\s+(LIMIT|OFFSET)\\s+\\d+)+");
        }

        boolean fails() {
            return schema.equals("struct<>") && output.matches("(?s)(org|java)\\.[\\w.]+(Exception|Error)\\b.*");
        }
    }

    /** Those of joins and subqueries. The copies under udf/ need the test harness's own functions. */
    static List<GoldenFile> ofJoins() throws IOException {
        try (Stream<Path> files = Files.walk(INPUTS)) {
            return files.map(file -> INPUTS.relativize(file).toString())
                    .filter(name -> name.matches("(?!udf/)(subquery/|.*join).*\\.sql"))
                    .sorted()
                    .map(GoldenFile::new)
                    .toList();
        }
    }

    List<String[]> settings() {
        return SETTINGS.matcher(Suites.read(INPUTS.resolve(name)))
                .results()
                .flatMap(line -> Stream.of(line.group(1).split(",")))
                .map(setting -> setting.strip().split("\\s*=\\s*", 2))
                .toList();
    }

    List<Statement> statements() {
        return Stream.of(Suites.read(Suites.FILES.resolve("sql-tests/results/" + name + ".out"))
                        .split("(?m)^-- !query\n"))
                .skip(1)
                .map(block -> block.split("(?m)^-- !query (schema|output)\n", -1))
                .map(parts -> new Statement(parts[0].strip(), parts[1].strip(), parts[2]))
                .toList();
    }

    @Override
    public String toString() {
        return name;
    }
}
