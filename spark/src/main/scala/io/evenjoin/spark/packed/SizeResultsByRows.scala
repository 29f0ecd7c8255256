package io.evenjoin.spark.packed

import java.util.Optional

import scala.jdk.CollectionConverters._
import scala.util.Try

import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.PlanStatistics
import io.evenjoin.storage.scan.{DictionarySampler, Footer, InputFile, InputParquetFile}
import io.evenjoin.storage.store.Concurrently
import org.apache.commons.collections4.map.LRUMap
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.FileStatus
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, ReturnAnswer}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}

/**
 * Sizes a table of evenjoin's files by its rows. Our writer stores a product in a fraction of a bit for each row, so Spark
 * would broadcast billions of them. Here such a table counts as at least a byte for each value.
 *
 * It changes no plan, and only the statistics that its nodes keep.
 */
object SizeResultsByRows extends Rule[LogicalPlan] {

  /** An attempt's name, the file's number and the job's id. */
  private val OurName = """part-.+-\d{5,}-[^.]+\.parquet""".r.pattern

  private val MaxFooters = 256

  /** By path and length. A name has its job's id in it, and so is never used again. */
  private val knownRows = java.util.Collections.synchronizedMap(new LRUMap[InputFile, java.lang.Long](16 * MaxFooters))

  /** Spark plans a copy of the optimized plan, and adaptive execution forgets its statistics. */
  object BeforePlanning extends SparkStrategy {
    override def apply(plan: LogicalPlan): Seq[SparkPlan] = {
      if (plan.isInstanceOf[ReturnAnswer]) SizeResultsByRows(plan)
      Nil
    }
  }

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (plan.containsPattern(JOIN)) correct(plan)
    plan
  }

  /** Returns whether the plan's statistics have changed. */
  private def correct(plan: LogicalPlan): Boolean = plan match {
    case table: LogicalRelation =>
      val larger =
        Some(table.relation).collect { case files: HadoopFsRelation if mayPassForSmall(table, files) => values(files) }
          .filter(_ > table.stats.sizeInBytes)
      larger.foreach(bytes => PlanStatistics.set(table, Some(table.stats.copy(sizeInBytes = bytes))))
      larger.nonEmpty
    case _ =>
      val changed = plan.children.map(correct).contains(true)
      if (changed) PlanStatistics.set(plan, None)
      changed
  }

  /** A query may select a single column. */
  private def mayPassForSmall(table: LogicalRelation, files: HadoopFsRelation): Boolean =
    (ScannedFiles.mayChange(files.location) || files.location.isInstanceOf[ListedFiles]) &&
      table.stats.sizeInBytes <= (BigInt(conf.autoBroadcastJoinThreshold) * files.schema.defaultSize / 8).max(
        Setting.MIN_JOIN_BYTES.number(conf)
      )

  private def values(table: HadoopFsRelation): BigInt = {
    // The query may leave out a partition that cannot be listed.
    val listed = Try(table.location.listFiles(Nil, Nil)).getOrElse(Nil).flatMap(_.files).map(_.fileStatus)
    val ours = listed.filter(file => OurName.matcher(file.getPath.getName).matches)
    if (ours.isEmpty) 0
    else {
      lazy val hadoop = table.sparkSession.sessionState.newHadoopConfWithOptions(table.options)
      val sample = DictionarySampler.evenlySpaced(ours.asJava, MaxFooters)
      val rows = Concurrently.map[FileStatus, Long](sample, file => rowsOf(file, hadoop)).asScala.map(BigInt(_)).sum
      rows * ours.size / sample.size * table.schema.size
    }
  }

  /** A file that cannot be read is left for the scan to report. */
  private def rowsOf(file: FileStatus, hadoop: => Configuration): Long = {
    val input = new InputFile(file.getPath.toUri, file.getLen)
    Option(knownRows.get(input)).orElse(Try {
      val rows = InputParquetFile.inspect[java.lang.Long](
        input,
        hadoop,
        (footer: Footer) => Optional.of(Long.box(footer.rowGroupRows.sum))
      ).get
      knownRows.put(input, rows)
      rows
    }.toOption).fold(0L)(_.longValue)
  }
}
