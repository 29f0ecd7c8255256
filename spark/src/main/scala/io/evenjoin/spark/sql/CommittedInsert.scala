package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.{COLUMNS, FILE_FORMAT, FILE_OPTIONS, TARGET}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.CachedPlans
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.storage.commit.{Baseline, FolderOutput, JobDescription}
import java.util.{Locale, UUID}
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{Cast, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.AS_OF_JOIN
import org.apache.spark.sql.execution.{PlanLater, SparkPlan}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, WriteFiles}
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat
import org.apache.spark.sql.types.StringType
import scala.util.Try

/**
 * A write of files that evenjoin's writer does not take, but its commit does. Spark plans the query and writes the files.
 *
 * @param baseline what the write may replace
 */
final class CommittedInsert private (val write: InsertIntoHadoopFsRelationCommand, val baseline: Baseline) {
  private[sql] val target = FolderTarget.ofAnyFormat(write, None)

  /** The query, with the sort that Spark's writer needs. */
  private[sql] def rows: LogicalPlan = RowsToWrite(write.query match {
    case files: WriteFiles => files.child
    case query => query
  })

  /** Throws if the target cannot be written in this way. */
  private[sql] def files(spark: SparkSession): SparkWrite = {
    val options = target.idOfRun.map(JobDescription.RUN_ID -> _).toMap
    new SparkWrite(spark, write, target, target.idOfRun.getOrElse(UUID.randomUUID.toString), WritePolicy.refusal, options)
  }

  /** The baseline is that of the command's first plan. Later plans of the command find it in a tag. */
  private[sql] def operator: SparkPlan = {
    val first = write.getTagValue(CommittedInsert.Submitted)
      .getOrElse(if (target.overwrites) target.output(SparkSession.active).baseline else Baseline.NOTHING)
    write.setTagValue(CommittedInsert.Submitted, first)
    val submitted = new CommittedInsert(write, first)
    // Under a run id, KeepRerunOurs has already given our writer all that it can take.
    if (!CommittedInsert.hasRunId && FolderTarget.of(write).isRight) ReplannableInsertExec(submitted, PlanLater(rows))
    else CommittedInsertExec(submitted, PlanLater(rows))
  }

  override def toString: String = s"${write.fileFormat}, ${target.description}"
}

object CommittedInsert extends SQLConfHelper {
  private[sql] val Submitted = TreeNodeTag[Baseline]("evenjoin.baselineOfInsert")

  /** Any other format may need more of a file system than [[StagingFileSystem]] has. */
  private val BuiltInFormats = "(org\\.apache\\.spark\\.sql\\.(execution\\.datasources|avro)|io\\.evenjoin)\\..*"

  /** The command under our commit, or why it keeps Spark's. None unless it writes files, and has a join or a run id. */
  def of(command: LogicalPlan): Option[Either[Fallback, CommittedInsert]] = command match {
    case write: InsertIntoHadoopFsRelationCommand if !DirectWrite.wasOurs(write) && needsOurCommit(write) =>
      val insert = new CommittedInsert(write, Baseline.NOTHING)
      // Nothing else keeps a retry from adding its rows again.
      val mustBeOurs = hasRunId && write.mode == SaveMode.Append
      Some(for {
        obstacle <- WritePolicy.unlessRefused(mistakeIn(write).orElse(if (mustBeOurs) None else differenceFromSpark(write)))
        _ <- obstacle.toLeft(())
        _ <- WritePolicy.unlessRefused(insert.files(SparkSession.active))
      } yield insert)
    case _ => None
  }

  /** Whether the query has a join, also in a subquery or behind a cache. */
  private[sql] def hasJoin(query: LogicalPlan): Boolean = query.containsPattern(AS_OF_JOIN) || query.collectWithSubqueries {
    case _: Join => true
    case cached: InMemoryRelation => hasJoin(CachedPlans.of(cached))
  }.contains(true)

  /** Whether an earlier plan of the command had our commit. */
  private[sql] def wasOurs(command: LogicalPlan): Boolean = command.getTagValue(Submitted).nonEmpty

  private[sql] def hasRunId: Boolean = Setting.RUN_ID.text(conf).nonEmpty

  /** The optimizer may remove a join on one day and keep it on the next, so the analysed query counts too. */
  private def needsOurCommit(write: InsertIntoHadoopFsRelationCommand): Boolean =
    hasRunId || wasOurs(write) || {
      if (Setting.MODE.text(conf).equalsIgnoreCase("never")) WrittenRows.largeJoinIn(write.query).nonEmpty
      else (write +: RunningStatement.asAnalysed(SparkSession.active, write).toSeq).exists(each => hasJoin(each.query))
    }

  /** Spark's own command fails on these before it changes anything. */
  private def mistakeIn(write: InsertIntoHadoopFsRelationCommand): Option[Fallback] = {
    val names = write.outputColumnNames.map(name => if (conf.caseSensitiveAnalysis) name else name.toLowerCase(Locale.ROOT))
    if (Try(new ParquetCommand(write).overwritesDynamically).isFailure) Some(FILE_OPTIONS.because("Spark does not know its partitionOverwriteMode"))
    else if (names.distinct.size < names.size && !write.fileFormat.isInstanceOf[CSVFileFormat]) Some(COLUMNS.because("its columns' names are not distinct"))
    else Some(COLUMNS.because("a map's keys have a collation")).filter(_ => FileSettings.isRefusedForItsMapKeys(write.query.schema))
  }

  private def differenceFromSpark(write: InsertIntoHadoopFsRelationCommand): Option[Fallback] = {
    val hadoop = SparkSession.active.sessionState.newHadoopConfWithOptions(write.options)
    val isParquet = FileSettings.timestampsIn(write.fileFormat).nonEmpty
    val committerKey = if (isParquet) "spark.sql.parquet.output.committer.class" else "spark.sql.sources.outputCommitterClass"
    val committer = (Seq(conf.fileCommitProtocolClass) ++ Option(hadoop.get(committerKey))).find(!_.matches("org\\.apache\\.(spark|parquet|hadoop)\\..*"))
    val hasSideFiles = isParquet && (!hadoop.get("parquet.summary.metadata.level", "NONE").equalsIgnoreCase("NONE") ||
      hadoop.getBoolean("parquet.enable.summary-metadata", false) || !hadoop.getBoolean("parquet.encryption.key.material.store.internally", true))
    // On an object store, our commit is not atomic either, but it deletes the old files last.
    val gainsNothing = write.mode != SaveMode.Overwrite && !FolderOutput.supports(hadoop, write.outputPath)
    if (gainsNothing) Some(TARGET.because("Spark writes its files, and not to a local disk or HDFS"))
    else if (!write.fileFormat.getClass.getName.matches(BuiltInFormats)) Some(FILE_FORMAT.because("its format is not one of Spark's own"))
    else if (hasSideFiles) Some(FILE_OPTIONS.because("it asks for summaries or key material beside its Parquet files"))
    else if (!spellsPartitionAsItsFolder(write)) Some(TARGET.because("its PARTITION clause spells a value otherwise than its folder"))
    else committer.map(name => TARGET.because(s"it has its own committer, $name"))
  }

  private def spellsPartitionAsItsFolder(write: InsertIntoHadoopFsRelationCommand): Boolean = write.partitionColumns.forall { column =>
    val zone = Some(conf.sessionLocalTimeZone)
    write.staticPartitions.get(column.name).forall { value =>
      Try(Cast(Cast(Literal(value), column.dataType, zone), StringType, zone).eval().toString).toOption.exists(text => text.nonEmpty && text == value)
    }
  }
}
