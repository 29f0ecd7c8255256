package io.evenjoin.spark.aggregate

import io.evenjoin.spark.plan.UnbuiltScans
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.Join
import scala.collection.compat._

/**
 * Computes an aggregate over a join by aggregating its sides first (Yan and Larson's eager
 * aggregation). Rows of a side with the same key and grouping columns have the same matches and end
 * up in the same groups, so one row with a count can replace them.
 *
 * {{{
 *   SELECT campaign, sum(cost), sum(bid) ... GROUP BY campaign
 *
 *   device  campaign  cost       device  rows  sum(bid)         campaign  cost x rows   sum(bid) x 1
 *   a       7         2          a       3     9          -->   7         2 x 3         9
 *   a       8         5                                         8         5 x 3         9
 * }}}
 *
 * A side without grouping columns shrinks to one row for each key. The join then multiplies no
 * rows, and the other side stays as it is.
 */
private object PreAggregatedJoin {
  def partialResult(query: AggregateOverJoin): Option[PartialResult] =
    Some(worthPreAggregating(query.sides, query.hasManyPairs))
      .filter(sides => sides.nonEmpty && sides.forall(_.canPreAggregate))
      .map(sides => joinPreAggregated(query.spec, query.join, sides.map(_.preAggregated)))

  /**
   * The sides to pre-aggregate. A side in which the aggregate can be pushed into a further join is
   * always among them. Any other is left alone unless the join has many pairs: the extra aggregate
   * would cost more than the join.
   */
  private def worthPreAggregating(sides: Seq[JoinSide], hasManyPairs: Boolean): Seq[JoinSide] = {
    val (deep, plain) = sides.partition(_.canPushFurther)
    if (!hasManyPairs || sides.exists(_.hasUniqueKeys) || deep.exists(_.shrinksToItsKeys)) deep
    else plain.filter(_.shrinksToItsKeys).minByOption(side => UnbuiltScans.hiddenIn(side.plan).stats.sizeInBytes).fold(sides)(deep :+ _)
  }

  private def joinPreAggregated(spec: AggregateSpec, join: Join, sides: Seq[PreAggregatedSide]): PartialResult = {
    def afterJoin(expression: Expression) = sides.foldLeft(expression)((changed, side) => side.afterJoin(changed))
    def weight(of: Seq[PreAggregatedSide]) =
      of.map(_.rows).reduceOption(Multiply(_, _, EvalMode.ANSI)).getOrElse(Literal(1L))
    val children = join.children.map(child => sides.find(_.original eq child).fold(child)(_.plan))
    val condition = sides.foldLeft(join.condition.get)((changed, side) => side.inCondition(changed))
    val joined = join.copy(left = children(0), right = children(1), condition = Some(condition))
    val weighted = spec.aggregates.map { aggregate =>
      val (owners, others) = sides.partition(_.has(aggregate))
      val buffer = owners.headOption.fold(aggregate.map(afterJoin).initialBuffer)(_.bufferOf(aggregate))
      PartialResult.WeightedBuffer(buffer, weight(others))
    }
    val rest = spec.copy(aggregates = Nil).map(afterJoin)
    PartialResult.of(rest.filtered(joined), rest.groups, weighted)
  }
}
