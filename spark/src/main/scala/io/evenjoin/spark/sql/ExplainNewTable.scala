package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.LateJoins
import org.apache.spark.sql.{Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.catalog.CatalogUtils
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{CreateTableAsSelect, LogicalPlan}
import org.apache.spark.sql.execution.{CommandExecutionMode, SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{CreateDataSourceTableAsSelectCommand, ExecutedCommandExec, ExplainCommand, LeafRunnableCommand}
import org.apache.spark.sql.execution.datasources.DataSource
import scala.util.Try

/** Spark plans the write of a `CREATE TABLE AS` only when that runs. This adds the write's plan to the statement's `EXPLAIN`. */
private final case class ExplainNewTable(statement: ExplainCommand, write: ExplainCommand) extends LeafRunnableCommand {
  override def output: Seq[Attribute] = statement.output

  override def run(spark: SparkSession): Seq[Row] = {
    val ofWrite = spark.sessionState.executePlan(write).executedPlan.executeCollectPublic()
    Seq(Row((statement.run(spark) ++ Seq(Row("== The table's write ==")) ++ ofWrite).map(_.getString(0)).mkString("\n")))
  }
}

private object ExplainNewTableStrategy extends SparkStrategy {
  /** Spark's own command reports a statement that cannot be analyzed. */
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case explain: ExplainCommand if explain.logicalPlan.isInstanceOf[CreateTableAsSelect] =>
      Try(writeOf(SparkSession.active, explain.logicalPlan)).toOption.flatten.toSeq
        .map(write => ExecutedCommandExec(ExplainNewTable(explain, ExplainCommand(write, explain.mode))))
    case _ => Nil
  }

  private def writeOf(spark: SparkSession, statement: LogicalPlan): Option[LogicalPlan] = {
    val catalog = spark.sessionState.catalog
    Some(spark.sessionState.executePlan(statement, CommandExecutionMode.SKIP).analyzed).collect {
      case create: CreateDataSourceTableAsSelectCommand if LateJoins.mayJoin(create.query) && !catalog.tableExists(create.table.identifier) =>
        val table = create.table
        val folder = CatalogUtils.URIToString(table.storage.locationUri.getOrElse(catalog.defaultTablePath(table.identifier)))
        val options = table.storage.properties + ("path" -> folder)
        DataSource(spark, table.provider.get, partitionColumns = table.partitionColumnNames, bucketSpec = table.bucketSpec, options = options)
          .planForWriting(SaveMode.Overwrite, create.query)
    }
  }
}
