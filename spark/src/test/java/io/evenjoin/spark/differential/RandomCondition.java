package io.evenjoin.spark.differential;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.property.Dice;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Makes up conditions on two relations named {@code l} and {@code r}. In a template, {@code @} is one and {@code #} the other. */
final class RandomCondition {
    private static final String PARSED = Fallible.markAnsi("CAST(@.v AS INT)", "try_cast(@.v AS INT)", "@.v", "2");
    private static final String LATER = Fallible.markAnsi("(@.t + 5)", "try_add(@.t, 5)", "@.t", "15");
    private static final String RATIO = Fallible.markAnsi("(10 / @.n)", "try_divide(10, @.n)", "@.n", "2");
    private static final String RAISED =
            Fallible.mark("IF(@.v = 'x', raise_error('bad'), @.n)", "IF(@.v = 'x', NULL, @.n)", "@.n", "2");
    private static final String NEXT_SECOND = Fallible.mark(
            "(@.ts + INTERVAL 1 SECOND)", "try_add(@.ts, INTERVAL 1 SECOND)", "@.ts", "timestamp_seconds(4)");
    private static final String PAIR_RATIO =
            Fallible.markAnsi("(#.id % 7 / @.n)", "try_divide(#.id % 7, @.n)", "(@.n + #.id % 1)", "2");

    private final Dice dice;

    RandomCondition(Dice dice) {
        this.dice = dice;
    }

    /** At least one equality between the sides, and often other conjuncts, in any order. */
    String onClause() {
        // More conjuncts leave few pairs, on which an error or a wrong bound would seldom show.
        if (dice.oneIn(2)) {
            return "l.k = r.k AND " + dice.pick(fallible(), band(), fallibleBand());
        }
        List<String> conjuncts = new ArrayList<>(List.of(dice.oneIn(2) ? key() : "l.k = r.k"));
        if (dice.oneIn(4)) {
            conjuncts.add(key());
        }
        for (int more = dice.pick(0, 0, 1, 1, 1, 2, 3); more > 0; more--) {
            conjuncts.add(test());
        }
        Collections.shuffle(conjuncts, new Random(dice.number()));
        return String.join(" AND ", conjuncts);
    }

    /** The plain key, and perhaps one comparison that cannot fail. */
    String plainClause() {
        String column = dice.pick("n", "t", "dt", "kind", "d");
        return "l.k = r.k" + (dice.oneIn(4) ? "" : " AND l." + column + comparison() + "r." + column);
    }

    String test() {
        return dice.<Supplier<String>>pick(
                        this::oneSided,
                        this::oneSided,
                        this::band,
                        this::band,
                        this::fallible,
                        this::fallible,
                        this::other)
                .get();
    }

    /** A number from one side, which may fail on a bad row. */
    String fallibleNumber() {
        return sided(dice.pick(PARSED, LATER, RATIO, RAISED));
    }

    private String key() {
        String column = dice.pick(RandomTable.COLUMNS.toArray(String[]::new));
        String equals = dice.pick(" = ", " = ", " <=> ", " IS NOT DISTINCT FROM ");
        String[] halves = dice.oneIn(2)
                ? new String[] {"@." + column, "#." + column}
                : dice.pick(
                                "@.k|#.k",
                                "@.k|#.t",
                                "@.f|#.d",
                                "@.m|#.w",
                                "@.n|#.d",
                                "@.k % 3|#.k % 3",
                                "coalesce(@.k, 1)|#.k",
                                "upper(@.s)|upper(#.s)",
                                "@.st.a|#.n",
                                SparkLine.collate("@.s", "UNICODE_CI_RTRIM") + "|"
                                        + SparkLine.collate("#.s", "UNICODE_CI_RTRIM"),
                                "struct(@.c, @.f)|struct(#.c, #.f)",
                                "array(@.c)|array(#.c)",
                                "IF(@.kind = 'n', " + PARSED + ", NULL)|#.n",
                                PARSED + "|#.n")
                        .split("\\|");
        return sided(halves[0] + equals + halves[1]);
    }

    private String oneSided() {
        return sided(dice.pick(
                "@.kind = 'n'",
                "@.b",
                "NOT @.b",
                "@.k <> 1",
                "@.n > 1",
                "@.d >= 0",
                "@.c = 'A'",
                "@.s LIKE 'a%'",
                "@.t IS NOT NULL",
                "@.n IS NULL",
                "@.n IN (1, 2, NULL)",
                "@.n < (SELECT max(n) FROM t0)"));
    }

    private String band() {
        String column = dice.pick("t", "n", "e", "d", "f", "m", "w", "ts", "dt", "id");
        return sided(dice.pick(
                "@." + column + comparison() + "#." + column,
                "@." + column + comparison() + "#." + column,
                "@.f" + comparison() + "#.d",
                "@.m" + comparison() + "#.n",
                "@.d BETWEEN #.f AND #.d + 2",
                "@.t BETWEEN #.n AND #.t",
                "@.n <= #.t AND #.n < @.t",
                "#.t BETWEEN @.t AND " + LATER,
                LATER + " > #.t AND #.t >= @.t",
                "#.ts BETWEEN @.ts AND " + NEXT_SECOND,
                "abs(@.k - #.n) <= 2",
                "@.n - #.n BETWEEN -1 AND 3"));
    }

    private String fallible() {
        String number = dice.pick(PARSED, PARSED, LATER, RATIO, RAISED, PAIR_RATIO);
        String guard = dice.pick("", "", "@.kind = 'n' AND ", "@.v <> 'x' AND ", "(@.kind = 'n' OR #.id IS NULL) AND ");
        return sided(guard
                + dice.pick(
                        number + comparison() + "#.n",
                        "#.t" + comparison() + number,
                        number + " > 1",
                        number + " <> #.n",
                        number + " >= #.n AND " + number + " <> #.t",
                        "(@.kind = 'x' OR " + number + " < #.t)",
                        "CASE WHEN @.kind = 'n' THEN " + number + " < #.t END"));
    }

    private String fallibleBand() {
        return sided(dice.pick(PARSED, LATER, RATIO, RAISED) + comparison() + dice.pick("#.n", "#.t"));
    }

    private String other() {
        return sided(dice.pick(
                "@.id <> #.id",
                "@.s < #.s",
                "@.c >= #.c",
                "(@.b OR #.b)",
                "NOT (@.n < #.n)",
                "@.st < #.st",
                "(@.n = #.n OR @.d = #.d)",
                "@.n NOT BETWEEN #.n AND #.t",
                "array_contains(@.ar, #.d)",
                "1 = 1"));
    }

    private String comparison() {
        return dice.pick(" < ", " <= ", " > ", " >= ");
    }

    private String sided(String template) {
        boolean leftFirst = dice.oneIn(2);
        return template.replace("@", leftFirst ? "l" : "r").replace("#", leftFirst ? "r" : "l");
    }
}
