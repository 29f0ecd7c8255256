package io.evenjoin.spark.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.spark.SparkLine;
import io.evenjoin.spark.operator.EvenJoinExec;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.sql.FallbackReasons;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.InputAdapter;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.WholeStageCodegenExec;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.joins.BaseJoinExec;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Plans the queries of each {@link CaseFile} without running them, and compares the plans with those in
 * {@code src/test/plans}. The script {@code spark/update-plans} writes those again.
 */
class CasePlansTest {
    private static final Path PLANS = Path.of("src", "test", "plans");
    private static SparkSession context;

    @TempDir
    Path folder;

    @BeforeAll
    static void start() {
        context = Sessions.start();
    }

    @AfterAll
    static void stop() {
        context.stop();
    }

    @ParameterizedTest
    @MethodSource("io.evenjoin.spark.differential.CaseFile#all")
    void hasTheCheckedInPlans(CaseFile file) throws IOException {
        Sessions sessions = new Sessions(folder);
        sessions.set(Setting.CORES.key(), "4");
        // The number of a table's files decides its size, and so which side Spark broadcasts.
        sessions.set("spark.sql.leafNodeDefaultParallelism", "1");
        Map<String, String> ofFile = new HashMap<>();
        StringBuilder plans = new StringBuilder();
        file.forEach(
                (key, value) -> {
                    ofFile.put(key, value);
                    sessions.set(key, value);
                },
                sessions::table,
                query -> plans.append(plansOf(query, sessions, ofFile)));

        Path checkedIn = PLANS.resolve(file.path().getFileName().toString().replace(".test", ".txt"));
        String text = plans.toString().strip() + "\n";
        if (Boolean.getBoolean("updatePlans")) {
            Files.writeString(checkedIn, text);
        }
        assertThat(comparable(text))
                .as("The plans in %s. If the change is meant, run spark/update-plans", checkedIn)
                .isEqualTo(comparable(Files.readString(checkedIn)));
    }

    /** The files have the newest Spark's plans. An older one has other operators, but must get the same decisions. */
    private static String comparable(String plans) {
        return SparkLine.isAtLeast("4.3")
                ? plans
                : plans.lines()
                        .filter(line -> line.matches("----.*|.*(SELECT|Join|back to Spark).*"))
                        .map(line -> line.strip().replaceAll(", .*, because", ", because"))
                        .map(line -> line.replaceAll("its (left|right) side", "a side"))
                        .collect(Collectors.joining("\n"));
    }

    /** The file's own settings hold in all three modes. Modes with the same plan share one copy of it. */
    private static String plansOf(CaseFile.Query query, Sessions sessions, Map<String, String> ofFile) {
        Map<String, Runnable> modes = new LinkedHashMap<>();
        modes.put("by default", () -> Sessions.FORCED.keySet().forEach(sessions::unset));
        modes.put("as if large", () -> {
            Sessions.FORCED.forEach(sessions::set);
            sessions.unset(Setting.MODE.key());
        });
        modes.put("forced", () -> Sessions.FORCED.forEach(sessions::set));

        Map<String, String> modesByPlan = new LinkedHashMap<>();
        modes.forEach((mode, settings) -> {
            settings.run();
            ofFile.forEach(sessions::set);
            SparkPlan plan = sessions.physicalPlan(query.sql(), query.isWritten());
            modesByPlan.merge(outline(plan) + reasons(plan), mode, (others, next) -> others + ", " + next);
        });
        StringBuilder text = new StringBuilder(query.kind() + "\n" + query.sql() + "\n");
        modesByPlan.forEach((plan, names) -> text.append("---- " + names + "\n" + plan));
        return text + "\n";
    }

    /** The operators, without ids, paths, and the expressions of Spark's own. */
    private static String outline(SparkPlan plan) {
        if (plan instanceof AdaptiveSparkPlanExec adaptive) {
            return outline(adaptive.executedPlan());
        }
        StringBuilder below = new StringBuilder();
        Expressions.list(plan.subqueries()).forEach(subquery -> below.append(outline(subquery)));
        Expressions.list(plan.children()).forEach(child -> below.append(outline(child)));
        return plan instanceof WholeStageCodegenExec || plan instanceof InputAdapter
                ? below.toString()
                : label(plan).replaceAll("#\\d+L?|(?<=_common_expr)_\\d+", "").strip() + "\n"
                        + below.toString().indent(2);
    }

    private static String label(SparkPlan operator) {
        if (operator instanceof EvenJoinExec) {
            return operator.simpleString(Integer.MAX_VALUE);
        }
        return operator.nodeName() + (operator instanceof BaseJoinExec join ? " " + join.joinType() : "");
    }

    private static String reasons(SparkPlan plan) {
        return new FallbackReasons().generateExtendedInfo(plan).replaceAll(" on .* falls back", " falls back") + "\n";
    }
}
