package io.evenjoin.spark.script

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.sources.DataSourceRegister

/** Makes a malformed record of CSV or JSON fail a statement, unless its table names a `mode`. Spark would read it as nulls. */
private object StrictReads {
  /** A CSV reader that prunes columns does not count a row's fields. */
  private val Options: Map[String, String] = Map("mode" -> "FAILFAST", "columnPruning" -> "false")

  def apply(plan: LogicalPlan): LogicalPlan = plan.transformUpWithSubqueries { case table: LogicalRelation =>
    table.relation match {
      case files: HadoopFsRelation if isText(files) && !files.options.keys.exists(_.equalsIgnoreCase("mode")) =>
        table.copy(relation = files.copy(options = files.options ++ Options)(files.sparkSession))
      case _ => table
    }
  }

  private def isText(files: HadoopFsRelation): Boolean = files.fileFormat match {
    case format: DataSourceRegister => Set("csv", "json")(format.shortName())
    case _ => false
  }
}
