package io.evenjoin.spark.projection

import io.evenjoin.core.batch.{ColumnType, Side}
import io.evenjoin.spark.rows.{Infallible, NullOnError, ValueEncoding}
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.codegen.CodeGenerator
import org.apache.spark.sql.types.{TimestampNTZType, TimestampType}

/**
 * Takes out of an expression over both sides the costly parts that read only one side, so that they are not computed
 * for each pair.
 *
 * {{{
 *   datediff(date(l.ts), date(r.ts))  -->  datediff(x, y)                  x = date(l.ts), y = date(r.ts)
 *   l.cost - decimal(r.bid)           -->  l.cost - coalesce(z, decimal(r.bid))     z = decimal(r.bid), or null if that fails
 * }}}
 *
 * The second form is for a part that may fail. Spark does not evaluate it beside a null `l.cost`, so its error is held
 * back, and raised by the pair that needs the value. Inside a branch such a part stays, because there an error may be
 * the usual case, and each takes as long as a thousand pairs.
 *
 * @param define makes a new column for a value
 */
private final class OneSidedParts(sidesOf: Expression => Set[Side], define: Expression => Attribute) {
  def apply(expression: Expression): Expression = if (sidesOf(expression).size < 2) expression else rewrite(expression, inBranch = false)

  private def rewrite(part: Expression, inBranch: Boolean): Expression = part match {
    case _: IsNull | _: IsNotNull => part
    case _ if isWorthAColumn(part) && Infallible(part) => define(part)
    case _ if isWorthAColumn(part) && !inBranch && mayBeTried(part) => Coalesce(Seq(define(NullOnError(part, None)), part))
    case _: ConditionalExpression | _: And | _: Or | _: HigherOrderFunction => part.mapChildren(rewrite(_, inBranch = true))
    case _ => part.mapChildren(rewrite(_, inBranch))
  }

  /** Arithmetic on plain numbers is faster than reading its result. */
  private def isWorthAColumn(part: Expression): Boolean = part.children.nonEmpty && sidesOf(part).size == 1 && part.exists {
    case calendar: TimeZoneAwareExpression if calendar.children.exists(isTimestamp) => true
    case value => !CodeGenerator.isPrimitiveType(value.dataType)
  }

  /** A user's function must see no row that it would not see in Spark. */
  private def mayBeTried(part: Expression): Boolean =
    ValueEncoding.of(part.dataType).columnType == ColumnType.LONG &&
      !part.exists(each => each.isInstanceOf[UserDefinedExpression] || each.isInstanceOf[NonSQLExpression])

  private def isTimestamp(value: Expression) = value.dataType == TimestampType || value.dataType == TimestampNTZType
}
