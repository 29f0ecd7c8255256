package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.sources.DataSourceRegister
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

/**
 * Has a [[TextReader]] read a statement's CSV and JSON, except in a table whose `mode` allows malformed records.
 *
 * @param optimize gives the statement's optimized plan, which shows the partitions and columns that it reads
 */
private final class StrictReads(reader: TextReader, declared: DeclaredColumns, optimize: () => LogicalPlan) {
  private lazy val optimized = optimize()

  def apply(plan: LogicalPlan): LogicalPlan = {
    // The marks must not reach the result's columns, so only this copy has them.
    reader.requireSoundUseIn(replacing(plan) { (table, _, surveyed) =>
      table.copy(output = table.output.map { column =>
        surveyed.dataSchema.find(_.name == column.name).fold(column)(field => column.withMetadata(field.metadata))
      })
    })
    replacing(plan)((table, files, surveyed) => table.copy(relation = surveyed.copy(dataSchema = files.dataSchema)(files.sparkSession)))
  }

  private def replacing(plan: LogicalPlan)(by: (LogicalRelation, HadoopFsRelation, HadoopFsRelation) => LogicalRelation) =
    plan.transformUpWithSubqueries { case table: LogicalRelation =>
      StrictReads.textOf(table).fold(table)(files => by(table, files, surveyed(table, files)))
    }

  private def surveyed(table: LogicalRelation, files: HadoopFsRelation): HadoopFsRelation = {
    val read = ScannedFiles.of(table, if (files.partitionSchema.isEmpty) table else optimized)
    val isDeclared = declared.contains(table, files)
    try {
      reader.survey(files, read.asJava, ScannedFiles.columnsOf(table, optimized).asJava, isDeclared).toScala
        .getOrElse(if (isDeclared && keepsBadRecords(files)) files
          else files.copy(options = files.options ++ TextReader.SPARKS_CHECKS.asScala)(files.sparkSession))
    } catch {
      case failure: EvenJoinException if failure.code == ErrorCode.MALFORMED_INPUT && isDeclared && keepsBadRecords(files) => files
    }
  }

  /** Whether it has the column in which Spark puts the text of a malformed record. */
  private def keepsBadRecords(files: HadoopFsRelation): Boolean = {
    val own = files.options.collectFirst { case (key, name) if key.equalsIgnoreCase("columnNameOfCorruptRecord") => name }
    files.dataSchema.fieldNames.contains(own.getOrElse(files.sparkSession.sessionState.conf.columnNameOfCorruptRecord))
  }
}

private object StrictReads {
  def concerns(plan: LogicalPlan): Boolean = plan.collectWithSubqueries { case table: LogicalRelation => textOf(table) }.exists(_.nonEmpty)

  private def textOf(table: LogicalRelation): Option[HadoopFsRelation] = Some(table.relation).collect {
    case files: HadoopFsRelation if isText(files) && CaseInsensitiveMap(files.options).get("mode").forall(_.equalsIgnoreCase("FAILFAST")) => files
  }

  private def isText(files: HadoopFsRelation): Boolean = files.fileFormat match {
    case format: DataSourceRegister => Set("csv", "json")(format.shortName())
    case _ => false
  }
}
