package io.evenjoin.spark.operator

import scala.annotation.tailrec

import io.evenjoin.spark.input.Subqueries
import io.evenjoin.spark.nested.LeafColumns
import io.evenjoin.spark.plan.Demand
import io.evenjoin.spark.projection.{Pipeline, ProjectionPlan, ProjectionPlanner}
import io.evenjoin.spark.shim.{BroadcastTable, SessionScope}
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.optimizer.BuildRight
import org.apache.spark.sql.execution._
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.execution.python.EvalPythonExec

/**
 * Our operator under projections, filters, generators, Python UDFs and broadcast hash joins, for a caller that takes output
 * batches. Spark has prepared those operators, with their subqueries and broadcasts, but does not run them: a
 * projection does their work.
 *
 * @param nodes the operators over ours, the lowest first
 */
final class ProjectedJoin private (val plan: SparkPlan, val operator: EvenJoinExec, nodes: Seq[SparkPlan]) {

  /** Runs `run` once all subqueries have finished. */
  def whenReady[T](run: => T): T = SessionScope.run(operator.session) {
    plan.prepare()
    nodes.flatMap(_.expressions).foreach(Subqueries.await)
    operator.whenReady(run)
  }

  /** Whether a row's values, or its being kept, depend on its task and its position there. */
  def dependsOnPositions: Boolean = nodes.flatMap(_.expressions).exists(Demand.dependsOnPosition)

  /** For each broadcast join, the lowest first, whether it could make several rows of one. It waits for their tables. */
  def lookupsMayMultiply: Seq[Boolean] = SessionScope.run(operator.session) {
    nodes.collect { case join: BroadcastHashJoinExec =>
      val table = if (join.buildSide == BuildRight) join.right else join.left
      Pipeline.lookupType(join.joinType, join.buildSide).exists(_.emitsPairs) && !new BroadcastTable(table).hasUniqueKeys
    }
  }

  /** All that is evaluated over the operator. */
  def evaluated: Seq[Expression] = Pipeline.of(nodes, plan.output, identity).evaluated

  /** Reads the footers, if it has nested columns. */
  private[operator] def inLeaves(evaluatedBySinks: Seq[Expression]): Option[LeafJoin] =
    SessionScope.run(operator.session)(LeafJoin.of(operator, evaluated ++ evaluatedBySinks))

  private[operator] def projection(indicator: Boolean, inLeaves: Option[LeafJoin]): ProjectionPlan = SessionScope.run(operator.session) {
    val (operands, leaves) = inLeaves.fold((operator.operands, LeafColumns.Empty))(join => (join.operands, join.leaves))
    ProjectionPlanner.plan(operands.layouts, operator.condition, nodes, plan.output, indicator, leaves)
  }
}

object ProjectedJoin {
  def of(plan: SparkPlan): ProjectedJoin = {
    @tailrec
    def descend(node: SparkPlan, above: List[SparkPlan]): ProjectedJoin = node match {
      case operator: EvenJoinExec => new ProjectedJoin(plan, operator, above)
      case _: ProjectExec | _: FilterExec | _: GenerateExec | _: EvalPythonExec => descend(node.children.head, node :: above)
      case join: BroadcastHashJoinExec => descend(if (join.buildSide == BuildRight) join.left else join.right, join :: above)
      case _: WholeStageCodegenExec | _: InputAdapter | _: ColumnarToRowTransition | _: RowToColumnarTransition =>
        descend(node.children.head, above)
      case _ => throw new IllegalStateException(s"Another extension has put ${node.nodeName} between the join and its write")
    }
    descend(plan, Nil)
  }
}
