package io.evenjoin.spark.delta

import io.evenjoin.spark.plan.FallbackCode.TABLE_FEATURE
import io.evenjoin.spark.sql.{WriteFallbackReasons, WriteSource}
import io.evenjoin.spark.tableformat.WriteDataFiles
import io.evenjoin.storage.commit.StorageFailure
import io.evenjoin.storage.tableformat.UnforcedFiles
import java.net.URI
import org.apache.hadoop.fs.Path
import org.apache.spark.SparkException
import org.apache.spark.sql.Dataset
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.delta.{DeltaLog, DeltaOptions, OptimisticTransaction, RowTracking}
import org.apache.spark.sql.delta.actions.FileAction
import org.apache.spark.sql.delta.commands.cdc.CDCReader
import org.apache.spark.sql.delta.constraints.{Constraint, Constraints}
import org.apache.spark.sql.delta.hooks.AutoCompact
import org.apache.spark.sql.delta.schema.InvariantViolationException
import org.apache.spark.sql.execution.{CommandExecutionMode, QueryExecution, SQLExecution}
import org.apache.spark.sql.execution.metric.SQLMetrics
import scala.jdk.CollectionConverters._

/** Delta's transaction, which writes its data files with our writer if they are those of our join. */
private final class JoinTransaction(started: OptimisticTransaction, isMerge: Boolean)
    extends OptimisticTransaction(started.deltaLog, started.catalogTable, started.snapshot) with DeltaRelease.Guards {

  /**
   * The query with its generated and default columns; its stored columns; the generated ones' constraints; the identity
   * columns.
   */
  private type Normalized = (QueryExecution, Seq[Attribute], Seq[Constraint], Set[String])

  /** The query that we have declined, for Delta's writer: it is planned already, and its plan has our reason. */
  private var declined: Option[Normalized] = None

  override def writeFiles(data: Dataset[_], options: Option[DeltaOptions], isOptimize: Boolean, more: Seq[Constraint]): Seq[FileAction] =
    if (isOptimize || !data.queryExecution.analyzed.containsPattern(JOIN) || data.columns.contains(CDCReader.CDC_TYPE_COLUMN_NAME)) {
      forced(super.writeFiles(data, options, isOptimize, more))
    } else {
      val normalized @ (query, stored, generated, _) = super.normalizeData(deltaLog, options, data.toDF())
      val constraints = Constraints.getAll(metadata, data.sparkSession) ++ generated ++ more
      DeltaRelease.validate(data.sparkSession, constraints, deltaLog, metadata)
      val (_, statistics) =
        getOptionalStatsTrackerAndStatsCollection(stored, deltaLog.dataPath, metadata.physicalPartitionSchema, data.toDF())
      val planned = for {
        _ <- WriteSource.of(query.optimizedPlan.output, query.optimizedPlan)
        _ <- Either.cond(!isMerge || !RowTracking.isSupported(protocol), (), TABLE_FEATURE.because("its rows must keep their ids"))
        fileOptions <- DeltaPolicy.fileOptions(query.sparkSession, deltaLog, protocol, metadata, options)
        files = new DeltaFiles(query.sparkSession, deltaLog, metadata, stored, constraints, statistics, fileOptions)
        write = query.sparkSession.sessionState.executePlan(WriteDataFiles(files, query.analyzed), CommandExecutionMode.SKIP)
        _ <- files.writeOf(write.optimizedPlan.children.head)
      } yield (files, write)
      planned match {
        case Right((files, write)) => run(files, write)
        case Left(reason) =>
          WriteFallbackReasons.noteOwnWriter(query.optimizedPlan, reason)
          declined = Some(normalized)
          try forced(super.writeFiles(data, options, isOptimize, more))
          finally declined = None
      }
    }

  override protected def normalizeData(log: DeltaLog, options: Option[DeltaOptions], data: DeltaRelease.Data): Normalized =
    declined.getOrElse(super.normalizeData(log, options, data))

  /** Forces the files of Delta's own writer, and Hadoop's checksums of them, so that the log never names a lost one. */
  private def forced(written: Seq[FileAction]): Seq[FileAction] = {
    val files = written.map(file => new Path(deltaLog.dataPath, new Path(new URI(file.path))))
    val checksums = files.map(file => new Path(file.getParent, s".${file.getName}.crc"))
    new UnforcedFiles((files ++ checksums).asJava, deltaLog.newDeltaHadoopConf()).force()
    written
  }

  /** At this error of Spark's, Delta copies the source of its `MERGE` again, and starts over. */
  private def isLostSource(cause: Throwable): Boolean =
    isMerge && cause.isInstanceOf[SparkException] && String.valueOf(cause.getMessage).contains("Checkpoint block rdd_")

  private def run(files: DeltaFiles, write: QueryExecution): Seq[FileAction] = {
    hasWritten = true
    try SQLExecution.withNewExecutionId(write, Some("deltaTransactionalWrite"))(write.executedPlan.executeCollect())
    catch {
      case failure: Exception =>
        val causes = StorageFailure.chain(failure).iterator.asScala.toList
        throw causes.find(_.isInstanceOf[InvariantViolationException]).orElse(causes.reverse.find(isLostSource)).getOrElse(failure)
    }
    val added = files.added
    // These are shown in the table's history.
    val figures = Map("numFiles" -> added.size.toLong, "numOutputBytes" -> added.map(_.size).sum, "numOutputRows" -> files.addedRows)
    registerSQLMetrics(write.sparkSession, figures.map { case (name, value) =>
      val metric = SQLMetrics.createMetric(write.sparkSession.sparkContext, name)
      metric.set(value)
      name -> metric
    })
    if (added.nonEmpty) registerPostCommitHook(AutoCompact)
    added
  }
}
