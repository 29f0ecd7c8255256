package io.evenjoin.spark.sql

import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.core.error.EvenJoinException
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.spark.execution.output.JoinOutcome
import io.evenjoin.spark.failure.JobMonitor
import io.evenjoin.spark.shim.SinceSpark40.ClassicSession
import io.evenjoin.spark.write.{CommittedWrite, FileProducer, WriteRequest}
import io.evenjoin.storage.commit._
import io.evenjoin.storage.parquet.DataFile
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.{CaseInsensitiveMap, DateTimeUtils}
import org.apache.spark.sql.execution.{SQLExecution, SparkPlan}
import org.apache.spark.sql.execution.command.DDLUtils
import org.apache.spark.sql.execution.datasources.{FileFormatWriter, InsertIntoHadoopFsRelationCommand}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import scala.jdk.CollectionConverters._

/**
 * A write whose rows and files Spark makes, in any format, and that our commit publishes. Spark's own would share
 * `_temporary` with other jobs, delete the old files first, and go on after the batch has lost its lock. Making one
 * throws if the target cannot be written in this way.
 *
 * @param write analysed for [[run]], and optimized for [[runPlan]]
 * @param id names the statement in the manifest
 * @param unsafe makes that error from its reason
 * @param options further options for the manifest
 */
private[spark] final class SparkWrite(
    spark: ClassicSession, write: InsertIntoHadoopFsRelationCommand, val target: FolderTarget, id: String, unsafe: String => Exception,
    options: Map[String, String] = Map.empty) {
  private val job = {
    val nothing = new InputDescription("", 0, 0, "")
    new JobDescription(nothing, nothing, (Map(WriteRequest.SQL -> "INSERT", WriteRequest.STATEMENT -> id) ++ options).asJava)
  }

  private val output: Output =
    try {
      val found = target.output(spark)
      found.preview(job, ifExists)
      found
    } catch { case refusal: EvenJoinException if refusal.code.kind == USER => throw unsafe(refusal.problem.stripSuffix(".")) }

  if (write.fileFormat.getClass != classOf[ParquetFileFormat] || write.bucketSpec.nonEmpty) {
    if (target.isOnObjectStore) throw unsafe("it is on an object store, and is not plain Parquet")
    if (write.bucketSpec.nonEmpty && write.catalogTable.exists(DDLUtils.isHiveTable)) throw unsafe("it is bucketed in Hive's way")
  }

  /** @param precondition may throw, just before the commit changes what a reader sees */
  def run(baseline: Baseline, monitor: JobMonitor, progress: JoinProgress, precondition: () => Unit): Manifest =
    committed(precondition).replacing(baseline).run(producer(asOwnQuery), monitor, progress).manifest

  /** @param attempt hands the plan of the rows to the writer that it gets */
  def runPlan(attempt: (SparkPlan => Unit) => Unit, baseline: Baseline, precondition: () => Unit): Committed =
    committed(precondition).replacing(baseline).run(producer(attempt), new JobMonitor(spark), JoinProgress.NONE)

  private def committed(precondition: () => Unit) = new CommittedWrite(spark, output, job, ifExists, () => precondition())

  private def asOwnQuery(writer: SparkPlan => Unit): Unit = {
    val query = spark.sessionState.executePlan(write.query)
    SQLExecution.withNewExecutionId(query, Some("insert"))(writer(query.executedPlan))
  }

  private def producer(attempt: (SparkPlan => Unit) => Unit): FileProducer = (commit, awaitWorkers, _) => {
    awaitWorkers.run()
    val files = stage(commit.staging, attempt)
    new FileProducer.Written(files.asJava, JoinOutcome.reportWithoutJoin(files.map(_.rows).sum))
  }

  private def ifExists = if (target.overwrites) IfExists.OVERWRITE else IfExists.KEEP

  private def stage(staging: StagingArea, attempt: (SparkPlan => Unit) => Unit): Seq[DataFile] = {
    val protocol = new StagingProtocol(staging, target.partitioning.constantFolder)
    val hadoop = spark.sessionState.newHadoopConfWithOptions(write.options)
    hadoop.set(s"fs.${StagingFileSystem.SCHEME}.impl", classOf[StagingFileSystem].getName)
    val files = FileFormatWriter.OutputSpec(write.outputPath.toString, Map.empty, write.outputColumns)
    val zone = CaseInsensitiveMap(write.options).getOrElse(DateTimeUtils.TIMEZONE_OPTION, spark.sessionState.conf.sessionLocalTimeZone)
    val tracker = new FileTracker(DataTypeUtils.fromAttributes(write.partitionColumns), zone)
    attempt { rows =>
      FileFormatWriter.write(
        spark, rows, FollowTableTimestamps.in(write).fileFormat, protocol, files, hadoop,
        write.partitionColumns, write.bucketSpec, Seq(tracker), write.options, write.staticPartitions.size): Unit
    }
    target.requireWithinPartition(protocol.files)
    protocol.files
  }
}
