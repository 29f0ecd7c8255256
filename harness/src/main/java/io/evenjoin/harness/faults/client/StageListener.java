package io.evenjoin.harness.faults.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.harness.faults.history.Execution;
import io.evenjoin.harness.faults.history.SqlRequest;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.spark.SparkConf;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerExecutorExcluded;
import org.apache.spark.scheduler.SparkListenerExecutorExcludedForStage;
import org.apache.spark.scheduler.SparkListenerExecutorRemoved;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.sql.execution.ui.SparkListenerSQLAdaptiveExecutionUpdate;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionStart;
import org.apache.spark.storage.RDDInfo;

/**
 * Prints, in the driver, what Spark SQL does not: the stage, for faults to be aimed by; the plans; and what Spark does
 * about a fault. It only listens.
 *
 * <pre>
 *             with evenjoin                              without
 *   profile   any stage before our first routing         the first stages
 *   route     our routing                                once one of them has ended
 *   join      our stages after that                      the stage of the sort-merge join
 *   consume   Spark's operators read the join's rows     the same stage
 *   halfway   half of the last of those has ended        half of it has ended
 * </pre>
 */
public final class StageListener extends SparkListener {
    /** A constant, since the harness itself has no Spark and cannot load this class. */
    static final String NAME = "io.evenjoin.harness.faults.client.StageListener";

    private static final Pattern OUR_OPERATOR = Pattern.compile("\\(\\d+\\) EvenJoin.*");

    /** The command line silences {@code System.err}. */
    private final PrintStream stderr = new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8);

    private String plan = "";
    private boolean routed;
    private int lastStage = -1;
    private int tasksUntilHalfway;

    /** Stages are announced once this is negative. */
    private int joinsToPass;

    public StageListener(SparkConf conf) {
        joinsToPass = conf.getInt(SqlRequest.JOINS_BEFORE_FAULT, -1);
    }

    @Override
    public void onStageSubmitted(SparkListenerStageSubmitted event) {
        StageInfo stage = event.stageInfo();
        if (stage.attemptNumber() > 0) {
            stderr.println(Execution.REACTION + Execution.RERUN);
        } else if (plan.contains("Join")) {
            List<String> names = namesOf(stage);
            names.forEach(this::announce);
            if (names.contains(plan.contains("EvenJoinWrite") ? "join" : "consume")) {
                lastStage = stage.stageId();
                tasksUntilHalfway = (stage.numTasks() + 1) / 2;
            }
        }
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd event) {
        if (event.stageId() == lastStage && event.taskInfo().successful() && --tasksUntilHalfway == 0) {
            announce("halfway");
        }
    }

    @Override
    public void onStageCompleted(SparkListenerStageCompleted event) {
        if (plan.contains("SortMergeJoin") && !routed) {
            announce("route");
        }
    }

    @Override
    public void onExecutorRemoved(SparkListenerExecutorRemoved event) {
        stderr.println(Execution.REACTION + "executor removed");
    }

    @Override
    public void onExecutorExcluded(SparkListenerExecutorExcluded event) {
        stderr.println(Execution.REACTION + "executor excluded");
    }

    @Override
    public void onExecutorExcludedForStage(SparkListenerExecutorExcludedForStage event) {
        stderr.println(Execution.REACTION + "executor excluded");
    }

    @Override
    public void onOtherEvent(SparkListenerEvent event) {
        if (event instanceof SparkListenerSQLExecutionStart start) {
            plan = start.physicalPlanDescription();
            joinsToPass -= plan.contains("Join") ? 1 : 0;
            plan.lines().filter(line -> !line.isBlank()).forEach(line -> stderr.println(Execution.PLAN + line));
        } else if (event instanceof SparkListenerSQLAdaptiveExecutionUpdate update
                && !OUR_OPERATOR.matcher(plan).find()) {
            plan = update.physicalPlanDescription();
            plan.lines().filter(OUR_OPERATOR.asMatchPredicate()).forEach(line -> stderr.println(Execution.PLAN + line));
        }
    }

    private List<String> namesOf(StageInfo stage) {
        List<RDDInfo> rdds = IntStream.range(0, stage.rddInfos().size())
                .mapToObj(stage.rddInfos()::apply)
                .toList();
        boolean endsInOurs = isOurs(Collections.max(rdds, Comparator.comparingInt(RDDInfo::id)));
        if (rdds.stream().anyMatch(rdd -> isOurs(rdd) && rdd.name().equals("profile"))) {
            return List.of("profile");
        }
        if (endsInOurs && stage.shuffleDepId().isDefined()) {
            return List.of("route");
        }
        if (!routed) {
            return List.of("profile");
        }
        if (endsInOurs) {
            return List.of("join");
        }
        return rdds.stream().anyMatch(rdd -> isOurs(rdd) || rdd.name().startsWith("ZippedPartitions"))
                ? List.of("join", "consume")
                : List.of();
    }

    private void announce(String name) {
        if (joinsToPass < 0) {
            routed |= name.equals("route");
            stderr.println("stage: " + name);
        }
    }

    private static boolean isOurs(RDDInfo rdd) {
        return rdd.scope().exists(operator -> operator.name().startsWith("EvenJoin"));
    }
}
