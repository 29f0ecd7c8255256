package io.evenjoin.spark.iceberg;

import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.BaseMetadataTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.BatchScan;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.IcebergBuild;
import org.apache.iceberg.ScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.common.DynConstructors;
import org.apache.iceberg.common.DynFields;
import org.apache.iceberg.common.DynMethods;
import org.apache.iceberg.hadoop.HadoopTableOperations;
import org.apache.iceberg.spark.SparkWriteConf;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriterCommitMessage;

/** All that we use of the classes that Iceberg and its Spark connector keep private. They may change in any release. */
final class IcebergInternals {
    private static final String SOURCE = "org.apache.iceberg.spark.source.";

    private IcebergInternals() {}

    /** What Iceberg has decided for a write. {@code schema} has the query's columns, with the table's field ids. */
    record PlannedWrite(Table table, Schema schema, SparkWriteConf settings) {}

    /** What Iceberg has decided for a scan. {@code tasks} are those that are left after pruning. */
    record PlannedScan(Table table, Schema schema, List<ScanTask> tasks) {}

    static String version() {
        return IcebergBuild.version();
    }

    static boolean isTestedVersion() {
        return version().startsWith("1.12.");
    }

    static boolean isTableWrite(Write write) {
        return write.getClass().getSuperclass().getName().equals(SOURCE + "SparkWrite");
    }

    static boolean isTableScan(Scan scan) {
        return scan.getClass().getName().equals(SOURCE + "SparkBatchQueryScan");
    }

    /** Also that of a copy-on-write statement, which writes all the rows of the files that it reads. */
    static boolean isScanOfFiles(Scan scan) {
        return isTableScan(scan) || scan.getClass().getName().equals(SOURCE + "SparkCopyOnWriteScan");
    }

    static PlannedWrite planned(Write write) {
        return new PlannedWrite(field(write, "table"), field(write, "writeSchema"), field(write, "writeConf"));
    }

    static PlannedScan planned(Scan scan) {
        return new PlannedScan(
                call(scan, "SparkScan", "table"),
                call(scan, "SparkScan", "projection", "expectedSchema"),
                call(scan, "SparkPartitioningAwareScan", "tasks"));
    }

    /** Replaces the tasks of a scan of one snapshot's data, if it has {@link UnboundedDeletes}. */
    static void addUnboundedDeletes(Scan scan) {
        String owner = SOURCE + "SparkPartitioningAwareScan";
        PlannedScan planned = planned(scan);
        if (DynFields.builder().hiddenImpl(owner, "scan").build(scan).get() instanceof BatchScan batch
                && batch.snapshot() != null
                && !(planned.table() instanceof BaseMetadataTable)
                && planned.tasks().stream().allMatch(task -> task.isFileScanTask() && !task.isDataTask())) {
            List<FileScanTask> tasks =
                    planned.tasks().stream().map(ScanTask::asFileScanTask).toList();
            List<FileScanTask> complete = new UnboundedDeletes(planned.table()).addTo(tasks, batch.snapshot());
            if (!complete.equals(tasks)) {
                DynMethods.builder("resetTasks")
                        .hiddenImpl(owner, List.class)
                        .build(scan)
                        .invoke(complete);
            }
        }
    }

    /** The settings with which a table of a Hadoop catalog writes its version hint. Its FileIO has only a copy of them. */
    static Optional<Configuration> versionHintSettings(Table table) {
        return operationsOf(table)
                .filter(HadoopTableOperations.class::isInstance)
                .map(operations -> field(operations, HadoopTableOperations.class, "conf"));
    }

    /** For a staged table, those that will commit its transaction. */
    private static Optional<TableOperations> operationsOf(Table table) {
        if (table instanceof BaseTransaction.TransactionTable) {
            BaseTransaction transaction = field(table, BaseTransaction.TransactionTable.class, "this$0");
            return Optional.of(transaction.underlyingOps());
        }
        return table instanceof HasTableOperations stored ? Optional.of(stored.operations()) : Optional.empty();
    }

    /** What one of Iceberg's own tasks would report, had it written these files. */
    static WriterCommitMessage taskCommit(DataFile[] files) {
        return DynConstructors.builder()
                .hiddenImpl(SOURCE + "SparkWrite$TaskCommit", DataFile[].class)
                .<WriterCommitMessage>build()
                .newInstance((Object) files);
    }

    @SuppressWarnings("TypeParameterUnusedInFormals")
    private static <T> T field(Write write, String name) {
        return field(write, write.getClass().getSuperclass(), name);
    }

    @SuppressWarnings("TypeParameterUnusedInFormals")
    private static <T> T field(Object owner, Class<?> type, String name) {
        return DynFields.builder().hiddenImpl(type, name).<T>build(owner).get();
    }

    /** @param names those that the method has in the connectors for different lines of Spark */
    @SuppressWarnings("TypeParameterUnusedInFormals")
    private static <T> T call(Scan scan, String owner, String... names) {
        DynMethods.Builder method = DynMethods.builder(names[0]);
        for (String name : names) {
            method.hiddenImpl(SOURCE + owner, name);
        }
        return method.build(scan).invoke();
    }
}
