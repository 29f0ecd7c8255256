package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.UsageErrors;
import io.evenjoin.cli.join.JobOptions;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.SqlText;
import io.evenjoin.storage.text.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine;

/**
 * A parsed batch file. Each line has the arguments of one {@code join}. Quotes, comments and a final backslash work as
 * in a shell, except that the backslash also ends an unquoted word. A line that begins like SQL starts a statement instead, which goes on to its semicolon.
 */
record BatchFile(List<Line> lines) {
    private static final Pattern QUOTED = Pattern.compile("'([^']*)'|\"([^\"]*)\"");
    private static final String CONTINUATION = "\\\n";
    private static final Pattern WORD =
            Pattern.compile("#.*|(?:" + QUOTED.pattern() + "|(?!" + Pattern.quote(CONTINUATION) + ")\\S)++");

    private static final Pattern SQL_START = Pattern.compile(
            "(?i)\\s*(/\\*|(insert|create|with|select|from|set|reset|use|drop|msck|merge|alter|update|delete|truncate)([\\s;]|$))");
    private static final Pattern SETTING = Pattern.compile("(?i)\\s*set\\s.*");
    private static final Pattern SQL_TOKEN =
            Pattern.compile(SqlText.QUOTED + "|" + SqlText.COMMENT + "|(?m:;" + TextFile.BLANK + "*(?:--.*)?$)");

    /** @param words the arguments of a join; none if it is a statement */
    record Line(int number, List<String> words, Optional<String> statement) {
        JobOptions options() {
            JobOptions options = new JobOptions();
            try {
                new CommandLine(options)
                        .setCommandName("evenjoin join")
                        .setExpandAtFiles(false)
                        .parseArgs(words.toArray(String[]::new));
            } catch (CommandLine.ParameterException failure) {
                throw UsageErrors.of(failure);
            }
            return options;
        }
    }

    static BatchFile read(Path file) throws IOException {
        if (!Files.isReadable(file) || Files.isDirectory(file)) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    file + " is not a readable file.",
                    "Give a file with one join's arguments on each line.");
        }
        BatchFile batch = parse(TextFile.read(file).lines().toList());
        if (batch.lines().isEmpty()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    file + " has no job.",
                    "Give a file with one join's arguments on each line, or with SQL statements.");
        }
        return batch;
    }

    static BatchFile parse(List<String> text) {
        List<Line> lines = new ArrayList<>();
        for (int next = 0; next < text.size(); ) {
            int first = next;
            if (SQL_START.matcher(TextFile.strip(text.get(first))).lookingAt()) {
                String rest = String.join("\n", text.subList(first, text.size()));
                // A setting's value, such as a glob, may look like the start of a comment or a string.
                String statement = Optional.of(text.get(first))
                        .filter(SETTING.asMatchPredicate())
                        .flatMap(BatchFile::statement)
                        .or(() -> statement(rest))
                        .orElse(rest);
                next += statement.split("\n", -1).length;
                lines.add(new Line(first + 1, List.of(), Optional.of(statement)));
                continue;
            }
            String line = TextFile.strip(text.get(next++));
            for (int end = finalBackslash(line); end >= 0; end = finalBackslash(line)) {
                line = line.substring(0, end)
                        + CONTINUATION
                        + (next < text.size() ? TextFile.stripEnd(text.get(next++)) : "");
            }
            List<String> words = words(line);
            if (!words.isEmpty() && !words.get(0).equals("--")) {
                lines.add(new Line(first + 1, words, Optional.empty()));
            }
        }
        return new BatchFile(lines);
    }

    /**
     * The statement at the start of the text. It ends at the first semicolon that is the last thing on its line, apart
     * from a comment. Semicolons in strings, quoted names and comments do not count.
     */
    private static Optional<String> statement(String rest) {
        return SQL_TOKEN
                .matcher(rest)
                .results()
                .filter(token -> token.group().startsWith(";"))
                .findFirst()
                .map(end -> rest.substring(0, end.start()));
    }

    /** The position of the backslash that continues the line, or -1. A comment may end with a path such as {@code C:\}. */
    private static int finalBackslash(String line) {
        return tokens(line)
                .reduce((earlier, later) -> later)
                .filter(last -> line.startsWith("-- ")
                        ? last.group().equals("\\")
                        : last.group().endsWith("\\"))
                .map(last -> last.end() - 1)
                .orElse(-1);
    }

    private static Stream<MatchResult> tokens(String line) {
        return WORD.matcher(line).results().filter(word -> !word.group().startsWith("#"));
    }

    private static List<String> words(String line) {
        return tokens(line)
                .map(word -> word.group().replace(CONTINUATION, ""))
                .map(word -> QUOTED.matcher(word)
                        .replaceAll(quoted -> Matcher.quoteReplacement(quoted.group(quoted.group(1) == null ? 2 : 1))))
                .toList();
    }
}
