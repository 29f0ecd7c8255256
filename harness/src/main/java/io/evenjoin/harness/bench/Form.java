package io.evenjoin.harness.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One way in which a pipeline writes the main job. The file {@code pipelines.sql} has them all, and explains the
 * fields.
 */
record Form(String name, List<String> before, String write, String query) {
    private static final String JOIN = "clicks c FULL JOIN impressions i ON c.device_id = i.device_id";
    private static final String COLUMNS = "click_id, c.device_id, click_campaign, clicked_at, cost, country,"
            + " impression_id, i.device_id AS shown_device, shown_campaign, shown_at, bid, publisher";

    static List<Form> all(Path out, Optional<TableFormat> format) throws IOException {
        try (InputStream file =
                Form.class.getResourceAsStream(format.map(TableFormat::forms).orElse("pipelines.sql"))) {
            String text = new String(file.readAllBytes(), UTF_8)
                    .replace("${TABLE}", format.map(TableFormat::table).orElse(""))
                    .replace(
                            "${USING}",
                            "USING " + format.map(TableFormat::toString).orElse("parquet"))
                    .replace("${JOIN}", JOIN)
                    .replace("${COLUMNS}", COLUMNS)
                    .replace("${OUT}", out.toString());
            return Stream.of(text.split("\n-- form: ", -1))
                    .skip(1)
                    .map(form -> parse(form.lines().toList(), out))
                    .toList();
        }
    }

    String statement() {
        return isMerge() ? write : write + " " + query;
    }

    /** A MERGE is a whole statement, and its query gives the table's rows afterwards. */
    boolean isMerge() {
        return write.startsWith("MERGE");
    }

    private static Form parse(List<String> lines, Path out) {
        return new Form(
                lines.get(0),
                values("before", lines).toList(),
                values("write", lines).findFirst().orElse("INSERT OVERWRITE DIRECTORY '" + out + "' USING parquet"),
                lines.stream().skip(1).filter(line -> !line.startsWith("--")).collect(Collectors.joining(" ")));
    }

    private static Stream<String> values(String field, List<String> lines) {
        String prefix = "-- " + field + ": ";
        return lines.stream().filter(line -> line.startsWith(prefix)).map(line -> line.substring(prefix.length()));
    }
}
