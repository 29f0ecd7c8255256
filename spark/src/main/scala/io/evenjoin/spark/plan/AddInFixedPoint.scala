package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate.{AggregateExpression, Partial}
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, ProjectExec, SparkPlan}
import org.apache.spark.sql.execution.aggregate.{HashAggregateExec, ObjectHashAggregateExec}
import org.apache.spark.sql.types.DoubleType

/**
 * Makes the partial results of [[ExactAggregate]]s in Spark's generated hash aggregate. Its object aggregate sorts the rows
 * once a task has 128 groups. No state of a few longs holds every sum, so each value's unit becomes one more key: a group whose
 * values lie far apart has several partial results, and the final aggregate adds those without rounding.
 */
private[spark] object AddInFixedPoint extends ColumnarRule {
  override def postColumnarTransitions: Rule[SparkPlan] = new Rule[SparkPlan] {
    override def apply(plan: SparkPlan): SparkPlan = plan.transformUp {
      case partial: ObjectHashAggregateExec if partial.aggregateExpressions.exists(isExact) && partial.aggregateExpressions.forall(fits) =>
        inFixedPoint(partial)
    }
  }

  private def isExact(call: AggregateExpression): Boolean = call.aggregateFunction.isInstanceOf[ExactAggregate]

  private def fits(call: AggregateExpression): Boolean =
    call.mode == Partial && (isExact(call) || call.aggregateFunction.aggBufferAttributes.forall(field => UnsafeRow.isMutable(field.dataType)))

  /** What becomes of one call: columns computed ahead of the aggregate, more keys, the new call, and the old one's buffer. */
  private final case class Part(arguments: Seq[Alias], units: Seq[Alias], call: AggregateExpression, buffer: Seq[Expression])

  private def inFixedPoint(partial: ObjectHashAggregateExec): SparkPlan = {
    val parts = partial.aggregateExpressions.map(partFor)
    val keys = partial.groupingExpressions ++ parts.flatMap(_.units)
    val functions = parts.map(_.call.aggregateFunction)
    val hashed = HashAggregateExec(
      requiredChildDistributionExpressions = partial.requiredChildDistributionExpressions,
      isStreaming = partial.isStreaming,
      numShufflePartitions = partial.numShufflePartitions,
      groupingExpressions = keys,
      aggregateExpressions = parts.map(_.call),
      aggregateAttributes = functions.flatMap(_.aggBufferAttributes),
      initialInputBufferOffset = 0,
      resultExpressions = keys.map(_.toAttribute) ++ functions.flatMap(_.inputAggBufferAttributes),
      child = ProjectExec(partial.child.output ++ parts.flatMap(_.arguments), partial.child))
    val results = partial.groupingExpressions.map(_.toAttribute) ++ parts.flatMap(_.buffer)
    ProjectExec(results.zip(partial.output).map {
      case (same: Attribute, column) if same.exprId == column.exprId => column
      case (value, column) => Alias(value, column.name)(column.exprId)
    }, hashed)
  }

  private def partFor(call: AggregateExpression): Part = call.aggregateFunction match {
    case exact: ExactAggregate =>
      // A column is evaluated once, so the key and the sum get the same value even from a UDF that does not repeat itself.
      val arguments = exact.variables.zipWithIndex.map { case (variable, i) =>
        val isRead = (call.filter.toSeq ++ exact.variables.take(i).map(IsNotNull(_))).reduceOption(And(_, _))
        Alias(isRead.foldLeft[Expression](Cast(variable, DoubleType))(onlyIf), "term")()
      }
      val columns: Seq[Expression] = arguments.map(_.toAttribute)
      val values = columns.map(column => columns.filter(_ != column).map(IsNotNull(_)).foldLeft(column)(onlyIf))
      val units = values.map { value =>
        Alias(StaticInvoke(classOf[FixedPointSum], DoubleType, "unit", Seq(Coalesce(Seq(value, Literal(0.0)))), returnNullable = false), "unit")()
      }
      val sums = FixedPointSums(exact.lastSum, values)
      Part(arguments, units, AggregateExpression(sums, Partial, isDistinct = false), Seq(sums.asExact(units.map(_.toAttribute))))
    case other => Part(Nil, Nil, call, other.inputAggBufferAttributes)
  }

  private def onlyIf(value: Expression, condition: Expression): Expression = If(condition, value, Literal(null, DoubleType))
}
