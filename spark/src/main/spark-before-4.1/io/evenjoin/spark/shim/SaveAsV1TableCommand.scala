package io.evenjoin.spark.shim

import org.apache.spark.sql.{Row, SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.command.LeafRunnableCommand
import org.apache.spark.sql.execution.datasources.CreateTable

/**
 * `saveAsTable` in the mode `overwrite`, as one command that rules see while the old table is still there. It has the name and
 * the fields of Spark 4.1's, by which those rules know both.
 *
 * @param drop empty if there is no old table, or if this release of Spark drops it later
 */
final case class SaveAsV1TableCommand(table: CatalogTable, mode: SaveMode, query: LogicalPlan)(@transient drop: Option[() => Unit])
    extends LeafRunnableCommand {
  override def innerChildren: Seq[LogicalPlan] = Seq(query)

  override protected def otherCopyArgs: Seq[AnyRef] = Seq(drop)

  override def run(spark: SparkSession): Seq[Row] = {
    drop.foreach(_())
    spark.sessionState.executePlan(SinceSpark41.creationBySaveAsTable(table, query)).assertCommandExecuted()
    Nil
  }
}

private object PlanSaveAsTable extends Rule[LogicalPlan] {
  val IsStep: TreeNodeTag[Unit] = TreeNodeTag[Unit]("evenjoin.stepOfSaveAsTable")

  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case CreateTable(table, SaveMode.Overwrite, Some(query)) if query.resolved && plan.getTagValue(IsStep).isEmpty =>
      SaveAsV1TableCommand(table, SaveMode.Overwrite, query)(DeferredDrop.take())
    // Another extension may have made its own command of the statement, which expects the table to be gone.
    case _ =>
      DeferredDrop.take().foreach(_())
      plan
  }
}
