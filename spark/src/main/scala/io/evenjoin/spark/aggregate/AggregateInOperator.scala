package io.evenjoin.spark.aggregate

import io.evenjoin.core.aggregate.AggregateCall
import io.evenjoin.core.batch.{ColumnType, Side}
import io.evenjoin.spark.aggregate.PartialResult.Term
import io.evenjoin.spark.rows.ValueEncoding
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.Project
import org.apache.spark.sql.types.{DoubleType, LongType}

/**
 * Answers a question about a join by having the operator fold it. The operator knows only plain columns and a few
 * totals. Anything else is computed before it where that is safe, or else after it, from columns that it groups by:
 *
 * {{{
 *   SELECT day(at), sum(cost), max(name), sum(100 / n)
 *
 *   before   day(at)
 *   fold     by day(at), name, n:  rows, sum(cost)
 *   after    by day(at):  sum(sum(cost)), max(name), sum(100 / n x rows)
 * }}}
 */
private final class AggregateInOperator(asked: AggregateOverJoin) {
  import asked.{join, joinType, question, sides}

  private val totals = question.measures.flatMap(measure => totalOf(measure).map(measure -> _))

  private val groups = {
    val others = question.measures.filter(totalOf(_).isEmpty).map(_.argument)
    val all = (question.groups ++ question.filters ++ others).flatMap(columnsOf).distinctBy(_.canonicalized)
    sides.flatMap(side => all.filter(side.computes))
  }

  /** None if a key's rows fall into several groups on both sides, since each tile would then make their product. */
  def parts: Option[PartialResult] =
    sides.findLast(side => groups.filter(side.computes).forall(side.isSameForKey)).map(narrow => partsWith(narrow.side))

  private def partsWith(narrow: Side): PartialResult = {
    val grouped = groups.map(group => AttributeReference("grouped", group.dataType)())
    val rows = AttributeReference("rows", LongType)()
    val states = totals.map { case (measure, total) => measure -> stateColumns(measure, total) }
    def afterFold(expression: Expression): Expression =
      grouped.lift(groups.indexWhere(_.semanticEquals(expression))).getOrElse(expression.mapChildren(afterFold))
    val terms = question.measures.map { measure =>
      states.toMap.get(measure).fold(Term(measure.map(afterFold).ofOneRow, rows))(termOf(measure, _))
    }
    val rest = question.copy(measures = Nil).map(afterFold)
    PartialResult.of(rest.filtered(foldedJoin(narrow, (grouped :+ rows) ++ states.flatMap(_._2))), rest.groups, terms)
  }

  private def foldedJoin(narrow: Side, output: Seq[Attribute]): AggregatingJoin = {
    val columns = (join.condition.get.references.toSeq ++ groups ++ totals.map(_._2.child)).distinctBy(_.canonicalized)
    val named = columns.map {
      case plain: Attribute => plain
      case computed => Alias(computed, "early")()
    }
    def column(value: Expression) = named(columns.indexWhere(_.semanticEquals(value))).toAttribute
    val inputs = sides.map(side => Project(named.filter(side.computes), side.plan))
    val ofColumns = totals.map { case (_, total) => total.copy(child = column(total.child)) }
    AggregatingJoin(joinType, join.condition.get, groups.map(column), ofColumns, narrow, output, inputs(0), inputs(1))
  }

  private def totalOf(measure: Measure): Option[TotalOf] = {
    // A batch holds a short decimal as its digits already.
    val column = measure.argument match {
      case UnscaledValue(decimal) => decimal
      case other => other
    }
    val encoding = ValueEncoding.of(column.dataType)
    val isNumber = encoding.columnType == ColumnType.LONG && encoding != ValueEncoding.FLOAT
    Option.when(isColumn(column) && (isNumber || measure.kind == Measure.Present))(TotalOf(measure.kind.folded, column))
  }

  private def stateColumns(measure: Measure, total: TotalOf): Seq[Attribute] = {
    val valueType = total.kind match {
      case AggregateCall.Kind.MINIMUM | AggregateCall.Kind.MAXIMUM => measure.argument.dataType
      case AggregateCall.Kind.REAL_SUM => DoubleType
      case _ => LongType
    }
    Seq("count" -> LongType, "value" -> valueType, "high" -> LongType).map { case (name, dataType) =>
      AttributeReference(name, dataType)()
    }
  }

  private def termOf(measure: Measure, state: Seq[Attribute]): Term =
    Term(measure.kind.ofFolded(state(0), state(1), state(2)), Literal(1L))

  private def isColumn(expression: Expression): Boolean = sides.exists(_.canBeColumn(expression))

  private def columnsOf(expression: Expression): Seq[Expression] =
    if (isColumn(expression)) Seq(expression) else expression.children.flatMap(columnsOf)
}
