package io.evenjoin.spark.aggregate

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, Project, UnaryNode}
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan, SparkStrategy}

/**
 * Our only logical operator. It emits a count and aggregation buffers for each group of its child's rows, and may emit
 * a group in any number of parts, down to one for each row. An `Aggregate` above it merges them.
 *
 * That meaning holds over any child, so it survives whatever Spark's optimizer does below it. The join stays Spark's
 * own `Join`, since many rules must know a join's two sides. Only the planner, after the last rule, fuses the two:
 *
 * {{{
 *   logical                  physical, if the child is still a suitable join        otherwise
 *
 *   PartialAggregation       EvenJoinAggregate                                      Project: a buffer for each row
 *   +- Join                  +- EvenJoin                                            +- the child, as Spark plans it
 * }}}
 *
 * @param kinds the aggregate function of each of `arguments`
 * @param output the groups, the row count, and the buffer of each aggregate
 */
private final case class PartialAggregation(
    groups: Seq[Expression],
    kinds: Seq[BasicAggregate.Kind],
    arguments: Seq[Expression],
    output: Seq[Attribute],
    child: LogicalPlan)
    extends UnaryNode {

  def spec: AggregateSpec = AggregateSpec(groups, kinds.zip(arguments).map { case (kind, of) => BasicAggregate(kind, of) })

  /** A plan that emits the given values as this operator's columns. */
  def emitting(values: Seq[Expression], from: SparkPlan): SparkPlan =
    ProjectExec(values.zip(output).map { case (value, column) => Alias(value, column.name)(column.exprId) }, from)

  override def producedAttributes: AttributeSet = outputSet

  override protected def withNewChildInternal(newChild: LogicalPlan): PartialAggregation = copy(child = newChild)
}

/**
 * Plans a [[PartialAggregation]]. It checks again all that the fusion needs, on the plan that the optimizer has left.
 */
object PartialAggregationStrategy extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = plan match {
    case node: PartialAggregation =>
      val rowByRow = (node.groups :+ Literal(1L)) ++ node.spec.aggregates.flatMap(_.initialBuffer)
      Seq(fused(node, node.spec, node.child).map(SparkAfterErrorExec).getOrElse(node.emitting(rowByRow, planLater(node.child))))
    case _ => Nil
  }

  private def fused(node: PartialAggregation, spec: AggregateSpec, child: LogicalPlan): Option[SparkPlan] = child match {
    case project: Project if project.projectList.forall(AggregateSpec.canMove) =>
      spec.under(project).flatMap(fused(node, _, project.child))
    case join: Join => AggregateOverJoin.of(spec, join).flatMap(new AggregateInOperator(_).physical(node))
    case _ => None
  }
}
