package io.evenjoin.spark.script

import io.evenjoin.core.error.ErrorKind.USER
import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.report.JoinProgress
import io.evenjoin.spark.execution.JoinOutcome
import io.evenjoin.spark.failure.JobMonitor
import io.evenjoin.spark.shim.SinceSpark40.ClassicSession
import io.evenjoin.spark.sql.{FolderTarget, FollowTableTimestamps}
import io.evenjoin.spark.write.{CommittedWrite, FileProducer, WriteRequest}
import io.evenjoin.storage.commit._
import io.evenjoin.storage.parquet.DataFile
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.{CaseInsensitiveMap, DateTimeUtils}
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.command.DDLUtils
import org.apache.spark.sql.execution.datasources.{FileFormatWriter, InsertIntoHadoopFsRelationCommand}
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import scala.jdk.CollectionConverters._

/**
 * A write whose rows and files Spark makes, in any format, and that our commit publishes. Spark's own would share
 * `_temporary` with other jobs, delete the old files first, and go on after the batch has lost its lock. Making one
 * throws if the target cannot be written in this way.
 *
 * @param write analysed, and not optimized
 * @param id names the statement in the manifest
 * @param unsafe makes that error from its reason
 */
private final class SparkWrite(
    spark: ClassicSession, write: InsertIntoHadoopFsRelationCommand, val target: FolderTarget, id: String, unsafe: String => Exception) {
  private val job = {
    val nothing = new InputDescription("", 0, 0, "")
    new JobDescription(nothing, nothing, Map(WriteRequest.SQL -> "INSERT", WriteRequest.STATEMENT -> id).asJava)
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

  // Spark's own command checks this. It could not read such files, unless they are CSV.
  if (!write.fileFormat.isInstanceOf[CSVFileFormat]) {
    val names = write.outputColumnNames
    for (name <- names.find(one => names.count(spark.sessionState.conf.resolver(one, _)) > 1)) {
      throw new EvenJoinException(ErrorCode.BAD_OPTION, s"The write has two columns named '$name'. It has written nothing.", "Rename one of them.")
    }
  }

  /** @param precondition may throw, just before the commit changes what a reader sees */
  def run(baseline: Baseline, monitor: JobMonitor, progress: JoinProgress, precondition: () => Unit): Manifest =
    new CommittedWrite(spark, output, job, ifExists, () => precondition()).replacing(baseline).run(producer, monitor, progress).manifest

  private def producer: FileProducer = (commit, awaitWorkers, _) => {
    awaitWorkers.run()
    val files = stage(commit.staging)
    new FileProducer.Written(files.asJava, JoinOutcome.reportWithoutJoin(files.map(_.rows).sum))
  }

  private def ifExists = if (target.overwrites) IfExists.OVERWRITE else IfExists.KEEP

  private def stage(staging: StagingArea): Seq[DataFile] = {
    val protocol = new StagingProtocol(staging, target.partitioning.constantFolder)
    val hadoop = spark.sessionState.newHadoopConfWithOptions(write.options)
    hadoop.set(s"fs.${StagingFileSystem.SCHEME}.impl", classOf[StagingFileSystem].getName)
    val query = spark.sessionState.executePlan(write.query)
    val files = FileFormatWriter.OutputSpec(write.outputPath.toString, Map.empty, write.outputColumns)
    val zone = CaseInsensitiveMap(write.options).getOrElse(DateTimeUtils.TIMEZONE_OPTION, spark.sessionState.conf.sessionLocalTimeZone)
    val tracker = new FileTracker(DataTypeUtils.fromAttributes(write.partitionColumns), zone)
    SQLExecution.withNewExecutionId(query, Some("insert")) {
      FileFormatWriter.write(
        spark, query.executedPlan, FollowTableTimestamps.in(write).fileFormat, protocol, files, hadoop,
        write.partitionColumns, write.bucketSpec, Seq(tracker), write.options)
    }
    target.requireWithinPartition(protocol.files)
    protocol.files
  }
}
