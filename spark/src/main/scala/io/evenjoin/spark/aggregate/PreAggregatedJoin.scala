package io.evenjoin.spark.aggregate

import io.evenjoin.spark.operator.JoinPolicy
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}

/**
 * Answers a question about a join by summarising its sides first. Rows of a side that agree on the key and on their
 * groups have the same partners and end up in the same groups, so one row can stand for them all.
 *
 * {{{
 *   SELECT campaign, sum(cost), sum(bid) ... GROUP BY campaign
 *
 *   device  campaign  cost       device  rows  sum(bid)         campaign  cost x rows   sum(bid) x 1
 *   a       7         2          a       3     9          -->   7         2 x 3         9
 *   a       8         5                                         8         5 x 3         9
 * }}}
 *
 * A side that no group reads shrinks to a row a key. Then there is no product left, and the other side stays as it is.
 */
private object PreAggregatedJoin {
  /** Two tables of this size can make a product that takes minutes, however little there is to shuffle. */
  private val MinTableBytes = 4L << 20

  def parts(asked: AggregateOverJoin): Option[PartialResult] =
    Some(worthSummarising(asked.sides, mayBeLarge(asked)))
      .filter(sides => sides.nonEmpty && sides.forall(_.canBeSummarised))
      .map(sides => partsOf(asked.question, asked.join, sides.map(_.summarised)))

  /** A join that we take, or a report over just two tables. The many small joins of a star query pay nothing. */
  private def mayBeLarge(asked: AggregateOverJoin): Boolean = {
    def isSizeableTable(side: LogicalPlan) = side.collectLeaves() match {
      case Seq(table) => table.stats.sizeInBytes >= MinTableBytes
      case _ => false
    }
    asked.isOurs ||
      !asked.question.isOfSide && JoinPolicy.permits(asked.join) && asked.join.children.forall(isSizeableTable)
  }

  /** A side that has a product further down always is. */
  private def worthSummarising(sides: Seq[JoinSide], mayBeLarge: Boolean): Seq[JoinSide] = {
    val (deep, plain) = sides.partition(_.hidesProduct)
    if (!mayBeLarge || sides.exists(_.hasUniqueKeys) || deep.exists(_.shrinksToItsKeys)) deep
    else plain.filter(_.shrinksToItsKeys).minByOption(_.plan.stats.sizeInBytes).fold(sides)(deep :+ _)
  }

  private def partsOf(question: AggregateSpec, join: Join, sides: Seq[PreAggregatedSide]): PartialResult = {
    def afterJoin(expression: Expression) = sides.foldLeft(expression)((changed, side) => side.afterJoin(changed))
    def weight(of: Seq[PreAggregatedSide]) =
      of.map(_.rows).reduceOption(Multiply(_, _, EvalMode.ANSI)).getOrElse(Literal(1L))
    val children = join.children.map(child => sides.find(_.original eq child).fold(child)(_.plan))
    val condition = sides.foldLeft(join.condition.get)((changed, side) => side.inCondition(changed))
    val joined = join.copy(left = children(0), right = children(1), condition = Some(condition))
    val terms = question.measures.map { measure =>
      val (owners, others) = sides.partition(_.has(measure))
      PartialResult.Term(owners.headOption.fold(measure.map(afterJoin).ofOneRow)(_.stateOf(measure)), weight(others))
    }
    val rest = question.copy(measures = Nil).map(afterJoin)
    PartialResult.of(rest.filtered(joined), rest.groups, terms)
  }
}
