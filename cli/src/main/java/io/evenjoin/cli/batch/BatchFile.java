package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.UsageErrors;
import io.evenjoin.cli.join.JobOptions;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.definition.SqlText;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/**
 * A parsed batch file. Each line has the arguments of one {@code join}. Quotes, comments and a final backslash work as
 * in a shell. A line that begins like SQL starts a statement instead, which goes on to its semicolon.
 */
record BatchFile(List<Line> lines) {
    private static final Pattern QUOTED = Pattern.compile("'([^']*)'|\"([^\"]*)\"");
    private static final Pattern WORD = Pattern.compile("#.*|(?:" + QUOTED.pattern() + "|\\S)++");

    private static final Pattern SQL_START = Pattern.compile(
            "(?i)\\s*(/\\*|(insert|create|with|select|from|set|reset|use|drop|msck|merge|alter|update|delete|truncate)([\\s;]|$))");
    private static final Pattern SETTING = Pattern.compile("(?i)\\s*set\\s.*");
    private static final Pattern SQL_TOKEN =
            Pattern.compile(SqlText.QUOTED + "|" + SqlText.COMMENT + "|(?m:;[ \\t]*(?:--.*)?$)");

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
        try {
            return parse(Files.readAllLines(file));
        } catch (CharacterCodingException notText) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION, file + " is not text in UTF-8.", "Save it as UTF-8.", notText);
        }
    }

    static BatchFile parse(List<String> text) {
        List<Line> lines = new ArrayList<>();
        for (int next = 0; next < text.size(); ) {
            int first = next;
            if (SQL_START.matcher(text.get(first)).lookingAt()) {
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
            List<String> words = new ArrayList<>(words(text.get(next++)));
            while (!words.isEmpty() && words.get(words.size() - 1).equals("\\")) {
                words.remove(words.size() - 1);
                words.addAll(next < text.size() ? words(text.get(next++)) : List.of());
            }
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

    private static List<String> words(String line) {
        return WORD.matcher(line)
                .results()
                .map(MatchResult::group)
                .filter(word -> !word.startsWith("#"))
                .map(word -> QUOTED.matcher(word)
                        .replaceAll(quoted -> Matcher.quoteReplacement(quoted.group(quoted.group(1) == null ? 2 : 1))))
                .toList();
    }
}
