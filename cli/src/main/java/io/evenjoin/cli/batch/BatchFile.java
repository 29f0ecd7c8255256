package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.UsageErrors;
import io.evenjoin.cli.join.JobOptions;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;

/**
 * A parsed batch file. Each line has the arguments of one {@code join}. Quotes, comments and a final backslash work as
 * in a shell.
 */
record BatchFile(List<Line> lines) {
    private static final Pattern QUOTED = Pattern.compile("'([^']*)'|\"([^\"]*)\"");
    private static final Pattern WORD = Pattern.compile("#.*|(?:" + QUOTED.pattern() + "|\\S)++");

    record Line(int number, List<String> words) {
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
        boolean continued = false;
        for (int i = 0; i < text.size(); i++) {
            if (!continued) {
                lines.add(new Line(i + 1, new ArrayList<>()));
            }
            List<String> words = words(text.get(i));
            continued = !words.isEmpty() && words.get(words.size() - 1).equals("\\");
            lines.get(lines.size() - 1).words().addAll(words.subList(0, words.size() - (continued ? 1 : 0)));
        }
        return new BatchFile(
                lines.stream().filter(line -> !line.words().isEmpty()).toList());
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
