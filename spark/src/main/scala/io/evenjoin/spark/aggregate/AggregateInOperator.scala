package io.evenjoin.spark.aggregate

import io.evenjoin.core.aggregate.AggregateCall
import io.evenjoin.core.batch.{ColumnType, Side}
import io.evenjoin.spark.aggregate.PartialResult.WeightedBuffer
import io.evenjoin.spark.rows.ValueEncoding
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.Project
import org.apache.spark.sql.types.{DoubleType, LongType}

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
  import query.{join, joinType, spec, sides}

  private val calls = spec.aggregates.flatMap(aggregate => callFor(aggregate).map(aggregate -> _))

  private val groups = {
    val others = spec.aggregates.filter(callFor(_).isEmpty).map(_.argument)
    val all = (spec.groups ++ spec.filters ++ others).flatMap(columnsOf).distinctBy(_.canonicalized)
    sides.flatMap(side => all.filter(side.computes))
  }

  /**
   * None if a key's rows fall into several groups on both sides, since each tile would then emit
   * the product of those groups.
   */
  def partialResult: Option[PartialResult] =
    sides
      .findLast(side => groups.filter(side.computes).forall(side.isDeterminedByKey))
      .map(found => partialResultFor(found.side))

  private def partialResultFor(singleGroupSide: Side): PartialResult = {
    val grouped = groups.map(group => AttributeReference("grouped", group.dataType)())
    val rows = AttributeReference("rows", LongType)()
    val buffers = calls.map { case (aggregate, call) => aggregate -> bufferColumns(aggregate, call) }
    def afterOperator(expression: Expression): Expression =
      grouped.lift(groups.indexWhere(_.semanticEquals(expression))).getOrElse(expression.mapChildren(afterOperator))
    val weighted = spec.aggregates.map { aggregate =>
      buffers.toMap.get(aggregate) match {
        case Some(buffer) => weightedBufferOf(aggregate, buffer)
        case None => WeightedBuffer(aggregate.map(afterOperator).initialBuffer, rows)
      }
    }
    val rest = spec.copy(aggregates = Nil).map(afterOperator)
    val joined = aggregatingJoin(singleGroupSide, (grouped :+ rows) ++ buffers.flatMap(_._2))
    PartialResult.of(rest.filtered(joined), rest.groups, weighted)
  }

  private def aggregatingJoin(singleGroupSide: Side, output: Seq[Attribute]): AggregatingJoin = {
    val columns = (join.condition.get.references.toSeq ++ groups ++ calls.map(_._2.child)).distinctBy(_.canonicalized)
    val named = columns.map {
      case plain: Attribute => plain
      case computed => Alias(computed, "early")()
    }
    def column(value: Expression) = named(columns.indexWhere(_.semanticEquals(value))).toAttribute
    val inputs = sides.map(side => Project(named.filter(side.computes), side.plan))
    val ofColumns = calls.map { case (_, call) => call.copy(child = column(call.child)) }
    AggregatingJoin(joinType, join.condition.get, groups.map(column), ofColumns, singleGroupSide, output, inputs(0), inputs(1))
  }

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
      case _ => LongType
    }
    Seq("count" -> LongType, "value" -> valueType, "high" -> LongType).map { case (name, dataType) =>
      AttributeReference(name, dataType)()
    }
  }

  private def weightedBufferOf(aggregate: BasicAggregate, buffer: Seq[Attribute]): WeightedBuffer =
    WeightedBuffer(aggregate.kind.ofOperator(buffer(0), buffer(1), buffer(2)), Literal(1L))

  private def isColumn(expression: Expression): Boolean = sides.exists(_.canBeColumn(expression))

  private def columnsOf(expression: Expression): Seq[Expression] =
    if (isColumn(expression)) Seq(expression) else expression.children.flatMap(columnsOf)
}
