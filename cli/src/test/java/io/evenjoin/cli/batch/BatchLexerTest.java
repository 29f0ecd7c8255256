package io.evenjoin.cli.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.evenjoin.cli.batch.BatchFile.Line;
import io.evenjoin.core.error.EvenJoinException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.parser.ParserInterface;
import org.apache.spark.sql.execution.SparkSqlParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** No comment, quote or missing semicolon swallows a line. {@code -Dcases=N -DfirstSeed=N} runs other random files. */
class BatchLexerTest {
    private static final ParserInterface SPARK = new SparkSqlParser();

    private static final List<String> JOBS = List.of(
            "l r --on k --out o",
            "--on k --out o l r",
            "l r --where 'a > 1' \\\n  --out \"o\" # it's",
            "SET a=b;",
            "SET folder=/a/*; -- it's",
            "/* a */ SET a=b;",
            "RESET;",
            "USE db;",
            "DROP TABLE t; -- C:\\",
            "INSERT INTO t SELECT * FROM u;",
            "INSERT INTO t -- it's;\nSELECT 'a;', `b` /* \" */\nFROM u WHERE c = \"--\";");

    private static final List<String> COMMENTS = List.of(
            "", "# it's \\", "-- was: l r \\", "-- \"a;", "--", "/* a */", "/* it's;\n /* b */ */", "/* a */ -- b \\");

    static Stream<Arguments> mistakes() {
        return Stream.of(
                arguments("l r --never-match 'a --out o", "Line 1: .*quote"),
                arguments("l r \\\n --partition day=\"1 --out o\nl r --partition day=\"2 --out o", "Line 2: .*quote"),
                arguments("l r --on k --out o;", "Line 1: .*semicolon"),
                arguments("/* a */\n-- b\nSET a=b\nl r --on k --out o\nDROP TABLE t;", "Line 3: .*semicolon"),
                arguments("INSERT INTO t SELECT * FROM u -- C:\\\nWHERE a;", "Line 1: .*backslash"),
                arguments("INSERT INTO t SELECT * FROM u\n--on k --out o l r", "Line 1: .*semicolon"),
                arguments("/* a */\n--how left\nl r --on k --out o", "Line 2: .*whole join"),
                arguments("DROP TABLE t;\n/* a\nDROP TABLE u;", "Line 2: .*comment"),
                arguments("INSERT INTO t\nSELECT 'a;\nDROP TABLE u;", "Line 2: .*quote"));
    }

    @ParameterizedTest
    @MethodSource("mistakes")
    void namesTheLineOfAMistake(String text, String message) {
        assertThatThrownBy(() -> parse(text))
                .isInstanceOf(EvenJoinException.class)
                .hasMessageFindingMatch(message);
    }

    @Test
    void aCommentEndsWithItsLine() {
        assertThat(parse("-- was: l r \\\nSET a=b;\n-- or \\\nl r --out o"))
                .extracting(Line::number)
                .containsExactly(2, 4);
    }

    /** Checkpoints know a statement by this text. */
    @Test
    void aStatementKeepsTheBracketedCommentBeforeIt() {
        assertThat(parse("-- a\n /* b */\n-- c\nDROP TABLE t ;\nDROP TABLE u\n"))
                .extracting(line -> line.statement().orElseThrow())
                .containsExactly(" /* b */\n-- c\nDROP TABLE t ", "DROP TABLE u");
    }

    /** In version 0.3, a bracketed comment began a statement. */
    @Test
    void dashesAfterABracketedCommentNeedNoBlank() {
        String statement = "/* a */\n------\n--note\nDROP TABLE t";

        assertThat(parse(statement + ";\n/* b */\n--on k l r --out o\n/* c */\n--how left \\\n l r --out o"))
                .extracting(line -> line.statement().orElse(String.join(" ", line.words())))
                .containsExactly(statement, "--on k l r --out o", "--how left l r --out o");
    }

    @Test
    void aRandomFileKeepsEveryJobOrIsRefusedForATypo() {
        long firstSeed = Long.getLong("firstSeed", 0);
        LongStream.range(firstSeed, firstSeed + Integer.getInteger("cases", 2000))
                .forEach(seed -> {
                    Random random = new Random(seed * 7919);
                    int jobs = 1 + random.nextInt(5);
                    List<String> parts = new ArrayList<>();
                    for (int job = 0; job < jobs; job++) {
                        parts.add(JOBS.get(random.nextInt(JOBS.size())));
                    }
                    for (int left = random.nextInt(5); left > 0; left--) {
                        parts.add(random.nextInt(parts.size() + 1), COMMENTS.get(random.nextInt(COMMENTS.size())));
                    }
                    String text = String.join("\n", parts);
                    assertThat(jobsIn(text)).as("seed %d:%n%s", seed, text).isEqualTo(jobs);

                    int part = random.nextInt(parts.size());
                    parts.set(
                            part,
                            parts.get(part)
                                    .replaceFirst(
                                            List.of(";(?= --|$)", "'", "\"", "`")
                                                    .get(random.nextInt(4)),
                                            ""));
                    String mistyped = String.join("\n", parts);
                    assertThat(jobsIn(mistyped))
                            .as("seed %d:%n%s", seed, mistyped)
                            .isIn(jobs, 0);
                });
    }

    /** Zero if the file is refused. */
    private static int jobsIn(String text) {
        try {
            List<Line> lines = parse(text);
            for (Line line : lines) {
                if (line.statement().isPresent()) {
                    SPARK.parsePlan(line.statement().get());
                }
            }
            return lines.size();
        } catch (EvenJoinException | ParseException refused) {
            return 0;
        }
    }

    private static List<Line> parse(String text) {
        return BatchFile.parse(text.lines().toList()).lines();
    }
}
