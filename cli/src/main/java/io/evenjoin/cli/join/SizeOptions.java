package io.evenjoin.cli.join;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.spark.write.SizeLimit;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How large a result may be, and how to make it smaller. */
final class SizeOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    @Option(
            names = "--max-output-rows",
            paramLabel = "N",
            description = "Refuses a result that stores more rows, such as 1e12. By default, one that cannot fit in"
                    + " the free space.")
    private Optional<BigDecimal> maxRows = Optional.empty();

    @Option(
            names = "--packed",
            description = "Stores each giant key's rows once, and not their pairs. See docs/packed.md for reading it.")
    private boolean packed;

    boolean isPacked() {
        return packed;
    }

    SizeLimit limit() {
        List<String> words = command.commandLine().getParseResult().originalArgs();
        // A line of a batch has no name of a command in front.
        List<String> arguments = words.subList(command.commandLine().getParent() == null ? 0 : 1, words.size());
        return new SizeLimit(maxRows.map(SizeOptions::rows), new Refusal(arguments));
    }

    private static long rows(BigDecimal given) {
        if (given.signum() < 0) {
            throw new EvenJoinException(ErrorCode.BAD_OPTION, "--max-output-rows is " + given + ".", "Give 0 or more.");
        }
        return given.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue();
    }
}
