package io.evenjoin.cli.console;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.List;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns a mistake on the command line into an error with a code, a problem and a remedy. */
public final class UsageErrors {
    private UsageErrors() {}

    public static EvenJoinException of(ParameterException failure) {
        String help = "See `" + failure.getCommandLine().getCommandSpec().qualifiedName() + " --help`.";
        List<String> nearby =
                failure instanceof UnmatchedArgumentException unmatched ? unmatched.getSuggestions() : List.of();
        return EvenJoinException.within(failure)
                .orElseGet(() -> new EvenJoinException(
                        ErrorCode.BAD_OPTION,
                        failure.getMessage().replaceFirst("^Error: ", "") + ".",
                        nearby.isEmpty() ? help : "Did you mean " + nearby.get(0) + "? " + help));
    }
}
