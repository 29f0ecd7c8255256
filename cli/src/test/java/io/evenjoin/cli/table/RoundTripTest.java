package io.evenjoin.cli.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random rows come back exactly from files in random dialects. {@code -Dcases=N -DfirstSeed=N} runs other cases. */
class RoundTripTest extends InputFixture {
    private static final StructType COLUMNS = StructType.fromDDL(
            "id BIGINT, a STRING, price DECIMAL(18, 2), ratio DOUBLE, day DATE, at TIMESTAMP, b STRING");

    /** With the first, a CSV is plain, and Spark parses it. */
    private static final List<String> ALPHABETS =
            List.of("a1 ,;|\t#'\\\u00FC\uFF7E\uD83D\uDD25", "a1 ,;|\t\"\\", "a ,;|\t\"\\\r\n\0\u2028\uFEFF");

    private static final ObjectMapper JSON = new ObjectMapper();

    private Random random;

    static LongStream seeds() {
        return LongStream.range(0, Integer.getInteger("cases", 8)).map(i -> Long.getLong("firstSeed", 0) + i);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void csv(long seed) throws IOException {
        List<List<Row>> files = files(seed);
        String separator = oneOf(List.of(",", ";", "\t", "|"));
        String hint = oneOf(List.of("", "", "sep=" + separator + "\n"));
        for (int i = 0; i < files.size(); i++) {
            StringBuilder text =
                    new StringBuilder(oneOf(List.of("", "\uFEFF")) + hint + String.join(separator, COLUMNS.names()));
            for (Row row : files.get(i)) {
                text.append(oneOf(List.of("\n", "\r\n", "\r", "\n\n")))
                        .append(IntStream.range(0, row.length())
                                .mapToObj(column -> csvField(row.get(column), separator))
                                .collect(Collectors.joining(separator)));
            }
            save(i + ".csv", text + oneOf(List.of("", "\n")));
        }
        assertReadsBack(files, "quote=\"");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void json(long seed) throws IOException {
        List<List<Row>> files = files(seed);
        boolean isArray = random.nextBoolean();
        for (int i = 0; i < files.size(); i++) {
            List<String> objects = files.get(i).stream().map(this::jsonObject).toList();
            String end = oneOf(List.of("\n", "\r\n", "\n\n"));
            save(
                    i + ".json",
                    oneOf(List.of("", "\uFEFF"))
                            + (isArray ? "[" + String.join("," + end, objects) + "]" : String.join(end, objects)));
        }
        assertReadsBack(files, "schema=day DATE, at TIMESTAMP");
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void orc(long seed) throws IOException {
        List<List<Row>> files = files(seed);
        for (List<Row> rows : files) {
            spark.createDataFrame(rows, COLUMNS)
                    .selectExpr(shuffledNames().toArray(String[]::new))
                    .write()
                    .mode("append")
                    .option("compression", oneOf(List.of("none", "zlib", "snappy", "zstd")))
                    .orc(folder.toString());
        }
        assertReadsBack(files, "");
    }

    private void assertReadsBack(List<List<Row>> files, String option) throws IOException {
        for (List<String> names :
                List.of(List.of(COLUMNS.names()), shuffledNames().subList(0, 2))) {
            List<String> expected = files.stream()
                    .flatMap(List::stream)
                    .map(row -> RowFactory.create(names.stream()
                                    .map(name -> row.get(COLUMNS.fieldIndex(name)))
                                    .toArray())
                            .toString())
                    .toList();

            assertThat(read(folder, option)
                            .selectExpr(names.toArray(String[]::new))
                            .collectAsList())
                    .map(Row::toString)
                    .containsExactlyInAnyOrderElementsOf(expected);
        }
    }

    private List<List<Row>> files(long seed) {
        random = new Random(seed * 7919);
        return Stream.generate(() -> oneOf(ALPHABETS)
                        .codePoints()
                        .mapToObj(Character::toString)
                        .toList())
                .limit(1 + random.nextInt(3))
                .map(alphabet -> Stream.generate(() -> row(alphabet))
                        .limit(20 + random.nextInt(100))
                        .toList())
                .toList();
    }

    private Row row(List<String> alphabet) {
        return RowFactory.create(Stream.<Object>of(
                        random.nextLong() >> random.nextInt(Long.SIZE),
                        text(alphabet),
                        BigDecimal.valueOf(random.nextInt(), 2),
                        Math.scalb(random.nextGaussian(), random.nextInt(-100, 100)),
                        LocalDate.ofEpochDay(random.nextInt(-100_000, 2_000_000)),
                        Instant.EPOCH.plus(random.nextLong(1L << 57), ChronoUnit.MICROS),
                        text(alphabet))
                .map(value -> random.nextInt(10) == 0 ? null : value)
                .toArray());
    }

    private String text(List<String> alphabet) {
        return Stream.generate(() -> oneOf(alphabet))
                .limit(random.nextInt(alphabet.contains("\"") ? 0 : 1, 6))
                .collect(Collectors.joining());
    }

    private String csvField(Object value, String separator) {
        if (value == null) {
            return "";
        }
        String text = value.toString();
        boolean needsQuotes = text.isEmpty()
                || text.startsWith("\"")
                || StringUtils.containsAny(text, separator.charAt(0), '\r', '\n');
        return needsQuotes || random.nextBoolean() ? '"' + text.replace("\"", "\"\"") + '"' : text;
    }

    private String jsonObject(Row row) {
        List<String> fields = new ArrayList<>();
        for (String name : shuffledNames()) {
            Object value = row.get(COLUMNS.fieldIndex(name));
            if (value != null || random.nextBoolean()) {
                fields.add('"' + name + "\": "
                        + (value == null || value instanceof Number
                                ? value
                                : JSON.getNodeFactory().textNode(value.toString())));
            }
        }
        return "{" + String.join(", ", fields) + "}";
    }

    private List<String> shuffledNames() {
        List<String> names = new ArrayList<>(List.of(COLUMNS.names()));
        Collections.shuffle(names, random);
        return names;
    }

    private <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
