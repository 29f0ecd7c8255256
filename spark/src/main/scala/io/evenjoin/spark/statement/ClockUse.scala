package io.evenjoin.spark.statement

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.ReplaceExpressions
import org.apache.spark.sql.catalyst.plans.logical.{OneRowRelation, Project}
import org.apache.spark.sql.types.{TimestampNTZType, TimestampType}
import scala.util.Try

/**
 * How a statement uses the current time. The optimizer folds each use into a constant, and a [[StatementDigest]] must
 * tell two kinds of them apart:
 *
 * {{{
 *   now(), unix_timestamp()           differ in every run, and say nothing of which run this is
 *   to_date(now()), hour(now())       are the statement's parameters
 * }}}
 *
 * @param written the statement's expressions, before the optimizer
 */
private final class ClockUse(written: Seq[Expression]) {
  import ClockUse._

  private val (fine, coarse) = written.flatMap(foldedClocks).partition(changesEachSecond)
  private val typesOfFineOnly = fine.map(_.dataType).toSet -- coarse.map(_.dataType)

  /**
   * Whether a constant of the optimized plan may differ in every run. The user's own constants are in the statement's
   * form.
   */
  def mayBeNow(constant: Literal): Boolean = constant match {
    case Literal(micros: Long, TimestampType | TimestampNTZType) if micros % SecondInMicros != 0 => true
    case _ => typesOfFineOnly.contains(constant.dataType)
  }
}

private object ClockUse {
  private val SecondInMicros = 1000000L

  /** Half a minute into 12:46 on a day of 2001, so that the next second is in the same minute. */
  private val SomeTime = 1000039590 * SecondInMicros

  def isClock(part: Expression): Boolean =
    part.isInstanceOf[CurrentTimestampLike] || part.isInstanceOf[LocalTimestamp] || part.isInstanceOf[CurrentDate]

  def dependsOnClockAlone(expression: Expression): Boolean = expression.exists(isClock) && at(SomeTime, expression).nonEmpty

  /** The largest parts that depend on the clock alone. */
  private def foldedClocks(expression: Expression): Seq[Expression] =
    if (!expression.exists(isClock)) Nil
    else if (dependsOnClockAlone(expression)) Seq(expression)
    else expression.children.flatMap(foldedClocks)

  def changesEachSecond(expression: Expression): Boolean = at(SomeTime, expression) != at(SomeTime + SecondInMicros, expression)

  private def at(micros: Long, expression: Expression): Option[Literal] = Try {
    val fixed = expression.transform {
      case today: CurrentDate => Cast(Literal(micros, TimestampType), today.dataType, today.timeZoneId)
      case clock if isClock(clock) => Literal(micros, clock.dataType)
    }
    ReplaceExpressions(Project(Seq(Alias(fixed, "value")()), OneRowRelation())).expressions.head.children.head
  }.filter(_.foldable).map(constant => Literal(constant.eval(), constant.dataType)).toOption
}
