package io.evenjoin.cli.batch;

import io.evenjoin.cli.console.UsageErrors;
import io.evenjoin.cli.join.JobOptions;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.text.TextFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine;

/**
 * A parsed batch file. Each line has the arguments of one {@code join}. Quotes, comments and a final backslash work as
 * in a shell, except that the backslash also ends an unquoted word. A line that begins like SQL starts a statement instead, which goes on to its semicolon.
 */
record BatchFile(List<Line> lines) {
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
        return new BatchFile(new BatchLexer(String.join("\n", text)).jobs());
    }
}
