package io.evenjoin.cli;

import static io.evenjoin.cli.ArchitectureTest.PRODUCT;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.InternalAccumulator;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.internal.config.ConfigEntry;
import org.apache.spark.rdd.RDD;
import org.apache.spark.util.Utils;
import org.junit.jupiter.api.Test;

/** Spark's private API is used only in the shim packages, and the drop-in jar reads the scheduler's state with it, and makes six changes. */
class PrivateApiTest {
    private static final SparkVisibility SPARK = new SparkVisibility();
    private static final String SCHEDULING_STATE =
            "org\\.apache\\.spark\\.(scheduler\\..*(Scheduler|Backend|Tracker|Manager|Coordinator)|MapOutputTracker|ExecutorAllocation).*";

    /**
     * The drop-in jar drops a shuffle's outputs if they may mix two computations of a side,
     * as Spark's scheduler does for a stage that it knows to be indeterminate. See journal/bug-q01-mixed-copy.md.
     */
    private static final String DISCARD =
            "io.evenjoin.spark.shim.MapOutputs.discard(org.apache.spark.ShuffleDependency) unregisterAllMapAndMergeOutput";

    /**
     * Under a remote shuffle service, it takes a declined attempt of its own mappers off its task's list. See
     * journal/remote-shuffle.md.
     */
    private static final String GIVE_NUMBER_BACK =
            "io.evenjoin.spark.shim.LaunchedAttempt.giveNumberBack() taskAttempts";

    /** It drops the outputs of its own shuffles on an executor that does not answer. See journal/silent-workers.md. */
    private static final String DISCARD_SILENT =
            "io.evenjoin.spark.shim.MapOutputs.discardOn(java.util.Set, int) unregisterMapOutput";

    /** It asks for a speculative attempt of its own overdue tasks, by the steps that Spark takes. See journal/slow-scan-tasks.md. */
    private static final String SPECULATE =
            "io.evenjoin.spark.shim.OverdueTasks.speculate(org.apache.spark.scheduler.TaskSetManager) ";

    /**
     * It does so for the hung tasks of a query with a join too, and for that sets Spark's count and list of their attempts. See
     * journal/hung-tasks.md.
     */
    private static final String COPY_HUNG =
            "io.evenjoin.spark.shim.HungTasks.copy(io.evenjoin.spark.shim.HungTasks$Task) ";

    private static final String RECOUNT_HUNG =
            "io.evenjoin.spark.shim.HungTasks.recount(io.evenjoin.spark.shim.HungTasks$Task) addPendingTask";

    /** It fails a stage of a query with a join once all of its tasks have hung for hours. See journal/query-watch.md. */
    private static final String FAIL_HUNG =
            "io.evenjoin.spark.shim.RunningStage.fail(java.lang.RuntimeException) abort";

    @Test
    void onlyTheShimsUsePrivateApi() {
        assertThat(PRODUCT.stream()
                        .filter(type ->
                                !type.getPackageName().matches("io\\.evenjoin\\.(spark|resilience|cluster)\\.shim"))
                        .flatMap(type ->
                                SPARK.privateApiUsedBy(type).stream().map(api -> type.getName() + " uses " + api)))
                .isEmpty();
    }

    /** A new name here must be of a method that changes nothing. */
    @Test
    void theDropInJarOnlyReadsTheSchedulerAndTheMapOutputTracker() {
        assertThat(schedulingStateAccessedBy("core|storage|spark"))
                .isSubsetOf(
                        "copiesRunning",
                        "excludedNodeList",
                        "getEpoch",
                        "getExecutorAvailableCpus",
                        "getExecutorDecommissionState",
                        "getExecutorIds",
                        "getExecutorResourceProfileId",
                        "getExecutorsAliveOnHost",
                        "getMapLocation",
                        "getMapSizesByExecutorId",
                        "getNumAvailableOutputs",
                        "healthTrackerOpt",
                        "isBarrier",
                        "isExecutorActive",
                        "isExecutorBusy",
                        "isExecutorExcluded",
                        "isZombie",
                        "maxTaskFailures",
                        "nextTaskId",
                        "numTasks",
                        "parent",
                        "partitionToIndex",
                        "rootPool",
                        "shuffleStatuses",
                        "stageIdToStage",
                        "successful",
                        "runningTasks",
                        "runningTasksSet",
                        "taskAttempts",
                        "taskIdToTaskSetManager",
                        "taskInfos",
                        "taskSet",
                        "tasks",
                        "tasksSuccessful");
    }

    @Test
    void theSameSearchFindsThatThePluginWritesToThem() {
        assertThat(schedulingStateAccessedBy("resilience"))
                .contains("executorsPendingLossReason", "removeOutputsOnExecutor");
    }

    @Test
    void privateApiIsToldFromPublicApi() {
        assertThat(SPARK.privateApiUsedBy(new ClassFileImporter().importClass(Offender.class)))
                .containsExactly(
                        "org.apache.spark.InternalAccumulator$input$",
                        "org.apache.spark.InternalAccumulator$input$.RECORDS_READ",
                        "org.apache.spark.SparkConf.set",
                        "org.apache.spark.SparkContext.newRddId",
                        "org.apache.spark.rdd.RDD.getPartitions",
                        "org.apache.spark.storage.BlockManager",
                        "org.apache.spark.util.Utils.localHostName");
    }

    private static Stream<String> schedulingStateAccessedBy(String modules) {
        return PRODUCT.stream()
                .filter(type -> type.getPackageName().matches("io\\.evenjoin\\.(" + modules + ")\\b.*"))
                .flatMap(type -> type.getAccessesFromSelf().stream())
                .filter(access -> access.getTargetOwner().getName().matches(SCHEDULING_STATE))
                .filter(access -> !List.of(
                                DISCARD,
                                DISCARD_SILENT,
                                GIVE_NUMBER_BACK,
                                SPECULATE + "speculatableTasks",
                                SPECULATE + "addPendingTask",
                                COPY_HUNG + "speculatableTasks",
                                COPY_HUNG + "pendingSpeculatableTasks",
                                COPY_HUNG + "addPendingTask",
                                RECOUNT_HUNG,
                                FAIL_HUNG)
                        .contains(access.getOrigin().getFullName() + " " + access.getName()))
                .map(access -> access.getName());
    }

    static final class Offender {
        static List<Object> usePrivateApi(SparkContext spark, RDD<?> rdd) {
            return List.of(
                    InternalAccumulator.input$.MODULE$.RECORDS_READ(), // In a private object.
                    spark.getConf().set((ConfigEntry<String>) null, ""), // A private overload.
                    spark.newRddId(), // A private method.
                    rdd.getPartitions(), // A protected method.
                    SparkEnv.get().blockManager().blockManagerId().host(), // A public method of a private class.
                    Utils.localHostName()); // A static forwarder to a private object.
        }

        static List<Object> usePublicApi(SparkContext spark, RDD<?> rdd) {
            return List.of(spark.getConf().get("key"), spark.applicationId(), rdd.partitions());
        }
    }
}
