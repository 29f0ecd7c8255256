package io.evenjoin.cli.join;

import static org.apache.spark.sql.catalyst.util.QuotingUtils.quoteIfNeeded;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.size.Refusal;
import io.evenjoin.spark.write.SizeLimit;
import io.evenjoin.storage.definition.JoinDefinition;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that limit a result's size, or reduce it. */
final class SizeOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    /**
     * Gains an early refusal at a limit of the user's choice; no gain was measured. It is off because no number suits
     * every job, and it replaces the check of free space. Set it if the result's size is known roughly, or that check
     * is wrong for the store. See journal/refusal.md.
     */
    @Option(
            names = "--max-output-rows",
            paramLabel = "N",
            description = "Refuses a result that stores more rows, such as 1e12. By default, one that cannot fit in"
                    + " the free space.")
    private Optional<BigDecimal> maxRows = Optional.empty();

    /**
     * Gains a result that grows with the rows and not with the pairs: in a simulation at full size, one key on 3% of
     * both tables took 1.56 billion stored rows. It is off because a plain Parquet reader cannot read such a result.
     * Turn it on if the pairs are too many to store. See journal/packed.md.
     */
    @Option(
            names = "--packed",
            description = "Stores each giant key's rows once, and not their pairs. See docs/packed.md for reading it.")
    private boolean packed;

    boolean isPacked() {
        return packed;
    }

    void requireStorable(JoinQuery query) {
        if (packed && query.computesColumns()) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "--packed stores the rows of the two tables, and no computed column.",
                    "Compute it when you read the result.");
        }
    }

    SizeLimit limit(JoinDefinition join) {
        List<String> words = command.commandLine().getParseResult().originalArgs();
        // A line of a batch does not start with a command's name.
        List<String> arguments = words.subList(command.commandLine().getParent() == null ? 0 : 1, words.size());
        return new SizeLimit(maxRows.map(SizeOptions::rows), new Refusal(arguments, aggregateArguments(join), true));
    }

    /**
     * The arguments of the {@code sql} command that a refusal suggests, for aggregating the join without storing it.
     */
    private List<String> aggregateArguments(JoinDefinition join) {
        List<String> words = new ArrayList<>();
        for (String name : List.of("--master", "--cluster", "--catalog")) {
            Optional.ofNullable(command.commandLine().getParseResult().matchedOption(name))
                    .ifPresent(option ->
                            words.add(name + "=" + option.stringValues().get(0)));
        }
        String on = IntStream.range(0, join.leftKeys().size())
                .mapToObj(part -> "l.%s %s r.%s"
                        .formatted(
                                quoteIfNeeded(join.leftKeys().get(part)),
                                join.nullsEqual() ? "<=>" : "=",
                                quoteIfNeeded(join.rightKeys().get(part))))
                .collect(Collectors.joining(" AND "));
        words.addAll(List.of("--table", "l=" + join.left(), "--table", "r=" + join.right()));
        words.add("SELECT /*+ EVENJOIN */ COLUMN, count(*) FROM l %s JOIN r ON %s GROUP BY ALL"
                .formatted(join.how().name(), on));
        return words;
    }

    private static long rows(BigDecimal given) {
        if (given.signum() < 0) {
            throw new EvenJoinException(ErrorCode.BAD_OPTION, "--max-output-rows is " + given + ".", "Give 0 or more.");
        }
        return given.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue();
    }
}
