package io.evenjoin.core.size;

import static io.evenjoin.core.report.Units.count;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.HotKey;
import io.evenjoin.core.spec.JoinSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Tells the user which keys make a result too large, and what can be done about it.
 *
 * @param arguments those of the refused {@code evenjoin join}
 * @param reportArguments those of an {@code evenjoin sql} that counts the same join's rows by group
 * @param showsValues false if the error reaches Spark's event log, whose readers may not be allowed to read the tables
 */
public record Refusal(List<String> arguments, List<String> reportArguments, boolean showsValues) {
    /** The refusal of a join that did not come from the command line. */
    public static final Refusal UNQUOTED = new Refusal(List.of("..."), List.of("..."), false);

    private static final int MAX_KEYS = 5;
    private static final String AS_IT_IS =
            "To write it as it is, make room, or give a high enough --max-output-rows, which replaces any prediction.";

    /**
     * Returns the error for a result that is too large.
     *
     * @param hotKeys heaviest first
     */
    public EvenJoinException error(String breach, JoinSpec join, List<HotKey> hotKeys) {
        // The size of a semi or anti join does not depend on its pairs.
        List<HotKey> culprits = hotKeys.stream()
                .filter(key -> join.type().emitsPairs() && key.pairs().signum() > 0)
                .limit(MAX_KEYS)
                .toList();
        if (culprits.isEmpty()) {
            return new EvenJoinException(
                    ErrorCode.RESULT_TOO_LARGE,
                    breach + " No single key is to blame.",
                    "Nothing was committed. Narrow the join with --where. " + AS_IT_IS);
        }
        return new EvenJoinException(
                ErrorCode.RESULT_TOO_LARGE,
                breach + " The heaviest keys:"
                        + culprits.stream().map(this::line).collect(Collectors.joining())
                        + (showsValues ? "" : "\nA GROUP BY of the key gives their values."),
                "Nothing was committed. The ways forward:\n- "
                        + String.join("\n- ", waysForward(join, culprits.get(0))));
    }

    private List<String> waysForward(JoinSpec join, HotKey heaviest) {
        List<String> ways = new ArrayList<>();
        if (!join.conditional() && !has("--packed") && !has("--indicator") && !has("--out-table")) {
            ways.add("Keep the exact result, with each giant key's rows stored once:" + command("--packed"));
        }
        ways.add(
                has("--nulls-equal") && heaviest.value().equals("null")
                        ? "Leave out --nulls-equal, so that null keys match nothing."
                        : "If the key is a placeholder, keep its rows but let it match nothing:"
                                + command("--never-match " + placeholder(heaviest)));
        ways.add(
                has("--where")
                        ? "Narrow the condition in --where."
                        : "Pair only rows that are close in time, naming your own columns:"
                                + command("--where 'left.TIME BETWEEN right.TIME AND right.TIME + INTERVAL 1 SECOND'"));
        if (!has("--where") && !has("--never-match")) {
            ways.add("Get counts and sums without making the pairs, naming your own column:"
                    + commandLine("sql", reportArguments));
        }
        ways.add(AS_IT_IS);
        return ways;
    }

    /**
     * Returns the value to suggest. Only the user knows which part of a composite key is the placeholder, or how a
     * shortened value goes on.
     */
    private String placeholder(HotKey key) {
        return !showsValues || key.value().contains(", ") || key.value().endsWith("...")
                ? "VALUE"
                : quoted(key.value());
    }

    private boolean has(String option) {
        return arguments.stream().anyMatch(word -> word.equals(option) || word.startsWith(option + "="));
    }

    private String command(String addition) {
        return commandLine("join", arguments) + " " + addition;
    }

    private static String commandLine(String command, List<String> words) {
        return "\n    evenjoin " + command + " "
                + words.stream().map(Refusal::quoted).collect(Collectors.joining(" "));
    }

    /** Quotes a word for a shell. */
    private static String quoted(String word) {
        return word.matches("[\\w./:=,@+-]+") ? word : "'" + word.replace("'", "'\\''") + "'";
    }

    private String line(HotKey key) {
        return "\n  %s%s left rows x %s right rows = %s pairs"
                .formatted(
                        showsValues ? "'" + key.value() + "': " : "",
                        count(key.leftRows()),
                        count(key.rightRows()),
                        count(key.pairs()));
    }
}
