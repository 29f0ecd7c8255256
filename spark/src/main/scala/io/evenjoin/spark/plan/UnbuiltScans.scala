package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.plans.logical.{Join, LeafNode, LogicalPlan, Statistics}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/**
 * Our optimizer rules run before Spark pushes filters into V2 sources. Asking such a table for its size would build a
 * scan of all of it, which is slow, and which some sources refuse. By the time of planning, all scans are built.
 */
private[spark] object UnbuiltScans {
  def areIn(plan: LogicalPlan): Boolean = plan.exists(_.isInstanceOf[DataSourceV2Relation])

  /** A plan that may be asked for statistics, in which such tables count as huge. It is for decisions alone. */
  def hiddenIn(plan: LogicalPlan): LogicalPlan =
    plan.transformUp { case table: DataSourceV2Relation => OfUnknownSize(table.output) }

  def hiddenIn(join: Join): Join = join.copy(left = hiddenIn(join.left), right = hiddenIn(join.right))

  private final case class OfUnknownSize(output: Seq[Attribute]) extends LeafNode {
    override def computeStats(): Statistics = Statistics(conf.defaultSizeInBytes)
  }
}
