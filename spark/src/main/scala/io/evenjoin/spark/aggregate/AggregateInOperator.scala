package io.evenjoin.spark.aggregate

import io.evenjoin.core.aggregate.AggregateCall
import io.evenjoin.core.batch.ColumnType
import io.evenjoin.spark.aggregate.PartialResult.WeightedBuffer
import io.evenjoin.spark.operator.EvenJoinExec
import io.evenjoin.spark.plan.JoinPolicy
import io.evenjoin.spark.rows.ValueEncoding
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan}
import org.apache.spark.sql.types.{DoubleType, LongType}
import scala.collection.compat._

/**
 * Plans a partial aggregate inside the join operator. The operator aggregates only plain columns,
 * with a few functions. Any other expression is computed before the join where that is safe, or
 * else after it, from extra grouping columns:
 *
 * {{{
 *   SELECT day(at), sum(cost), max(name), sum(100 / n)
 *
 *   before     day(at)
 *   operator   by day(at), name, n:  rows, sum(cost)
 *   after      by day(at):  sum(sum(cost)), max(name), sum(100 / n x rows)
 * }}}
 */
private final class AggregateInOperator(query: AggregateOverJoin) {
  import query.{join, spec, sides}

  private val (inOperator, afterwards) = spec.aggregates.partition(callFor(_).nonEmpty)

  /** The operator's grouping columns, those of the left side first. */
  private val groups = {
    val all = (spec.groups ++ spec.filters ++ afterwards.map(_.argument)).flatMap(columnsOf).distinctBy(_.canonicalized)
    sides.flatMap(side => all.filter(side.computes))
  }

  /** If a key's rows fell into several groups on both sides, each tile would emit the product of those groups. */
  private val singleGroupSide = sides.reverse.find(side => groups.filter(side.computes).forall(side.isDeterminedByKey))

  /** The logical plan: a [[PartialAggregation]] over the join, and all that must wait until after it. */
  def partialResult: Option[PartialResult] = singleGroupSide.map { _ =>
    val grouped = groups.map(group => AttributeReference("grouped", group.dataType)())
    val rows = AttributeReference("rows", LongType)()
    val buffers = inOperator.map(_.initialBuffer.map(field => AttributeReference("partial", field.dataType)()))
    val output = (grouped :+ rows) ++ buffers.flatten
    val partial = PartialAggregation(groups, inOperator.map(_.kind), inOperator.map(_.argument), output, join)
    val weighted = spec.aggregates.map { aggregate =>
      buffers.lift(inOperator.indexOf(aggregate)).map(WeightedBuffer(_, Literal(1L)))
        .getOrElse(WeightedBuffer(aggregate.map(reading(grouped)).initialBuffer, rows))
    }
    val rest = spec.copy(aggregates = Nil).map(reading(grouped))
    PartialResult.of(rest.filtered(partial), rest.groups, weighted)
  }

  /**
   * The physical plan of a [[PartialAggregation]], unless the optimizer has left it something that the operator cannot
   * do.
   */
  def physical(node: PartialAggregation): Option[SparkPlan] =
    singleGroupSide.filter(_ => query.isSupported && afterwards.isEmpty && spec.groups.forall(isColumn)).map { single =>
      val calls = inOperator.flatMap(callFor)
      val computed = (groups ++ calls.map(_.child)).filterNot(_.isInstanceOf[Attribute]).distinctBy(_.canonicalized)
      val early = computed.map(Alias(_, "early")())
      def column(value: Expression) =
        early.find(_.child.semanticEquals(value)).fold(value)(_.toAttribute).asInstanceOf[Attribute]
      val needed = join.references ++ AttributeSet((groups ++ calls.map(_.child)).map(column))
      val reason = JoinPolicy.reasonToAggregateFirst(join).getOrElse("it is aggregated without making its pairs")
      val operator = EvenJoinExec.of(join, reason, (side, plan) =>
        ProjectExec(side.output.filter(needed.contains) ++ early.filter(_.references.subsetOf(side.outputSet)), plan))

      val grouped = groups.map(group => AttributeReference("grouped", group.dataType)())
      val rows = AttributeReference("rows", LongType)()
      val buffers = inOperator.zip(calls).map((bufferColumns _).tupled)
      val ofColumns = calls.map(call => call.copy(child = column(call.child)))
      val partial = EvenJoinAggregateExec(groups.map(column), ofColumns, single.side, (grouped :+ rows) ++ buffers.flatten, operator)
      val values = inOperator.zip(buffers).flatMap { case (aggregate, buffer) =>
        aggregate.kind.ofOperator(buffer(0), buffer(1), buffer(2))
      }
      node.emitting((spec.groups.map(reading(grouped)) :+ rows) ++ values, partial)
    }

  /** The expression in terms of the columns that hold the operator's groups. */
  private def reading(grouped: Seq[Attribute])(expression: Expression): Expression =
    grouped.lift(groups.indexWhere(_.semanticEquals(expression))).getOrElse(expression.mapChildren(reading(grouped)))

  private def callFor(aggregate: BasicAggregate): Option[OperatorAggregate] = {
    // A batch already holds a short decimal as its unscaled value.
    val column = aggregate.argument match {
      case UnscaledValue(decimal) => decimal
      case other => other
    }
    val encoding = ValueEncoding.of(column.dataType)
    val isNumber = encoding.columnType == ColumnType.LONG && encoding != ValueEncoding.FLOAT
    Option.when(isColumn(column) && (isNumber || aggregate.kind == BasicAggregate.NonNullCount)) {
      OperatorAggregate(aggregate.kind.inOperator, column)
    }
  }

  private def bufferColumns(aggregate: BasicAggregate, call: OperatorAggregate): Seq[Attribute] = {
    val valueType = call.kind match {
      case AggregateCall.Kind.MINIMUM | AggregateCall.Kind.MAXIMUM => aggregate.argument.dataType
      case AggregateCall.Kind.REAL_SUM => DoubleType
      case AggregateCall.Kind.COUNT | AggregateCall.Kind.EXACT_SUM => LongType
    }
    Seq("count" -> LongType, "value" -> valueType, "high" -> LongType).map { case (name, dataType) =>
      AttributeReference(name, dataType)()
    }
  }

  private def isColumn(expression: Expression): Boolean = sides.exists(_.canBeColumn(expression))

  private def columnsOf(expression: Expression): Seq[Expression] =
    if (isColumn(expression)) Seq(expression) else expression.children.flatMap(columnsOf)
}
