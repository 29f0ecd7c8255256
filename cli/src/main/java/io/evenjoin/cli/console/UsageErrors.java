package io.evenjoin.cli.console;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.error.Suggestions;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a mistake on the command line into an error with a code, a problem and a remedy. */
public final class UsageErrors {
    private static final char UNDECODED = '\uFFFD';

    private UsageErrors() {}

    public static EvenJoinException of(ParameterException failure) {
        return EvenJoinException.within(failure)
                .orElseGet(() -> new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        failure.getMessage().replaceFirst("^Error: ", "") + ".",
                        hint(failure).map(hint -> hint + " ").orElse("") + "See `"
                                + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help`."));
    }

    /**
     * Rejects arguments with characters that Java could not decode. A condition with one would silently match nothing.
     */
    public static void requireDecoded(List<String> arguments) {
        for (String argument : arguments) {
            if (argument.indexOf(UNDECODED) >= 0) {
                throw new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        "'" + argument + "' has a letter that is not in this locale's encoding.",
                        "Write it in UTF-8, and set LC_ALL to such a locale; `locale -a` lists them.");
            }
        }
    }

    private static Optional<String> hint(ParameterException failure) {
        CommandSpec command = failure.getCommandLine().getCommandSpec();
        List<String> commands = command.subcommands().values().stream()
                .map(subcommand -> subcommand.getCommandSpec())
                .filter(subcommand -> !subcommand.usageMessage().hidden())
                .map(CommandSpec::name)
                .toList();
        String word = failure instanceof UnmatchedArgumentException unmatched
                ? unmatched.getUnmatched().stream().findFirst().orElse("")
                : "";
        if (word.startsWith("-")) {
            return Suggestions.nearest(
                            word.replaceFirst("=.*", ""), command.optionsMap().keySet())
                    .map(option -> "Did you mean " + option + "?");
        }
        return commands.isEmpty() ? Optional.empty() : Optional.of(Suggestions.remedy(word, commands));
    }
}
