package io.evenjoin.spark.aggregate

import io.evenjoin.spark.aggregate.PartialResult.WeightedBuffer
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan, Project, Union}

/**
 * The output of a partial aggregate: a plan whose rows hold grouping columns, and a weighted buffer
 * for each aggregate of an [[AggregateSpec]].
 */
private final case class PartialResult(plan: LogicalPlan, groups: Seq[Attribute], weighted: Seq[WeightedBuffer]) {
  def union(other: PartialResult): PartialResult = PartialResult.reading(Union(plan, other.plan), groups, weighted)

  def merge(aggregates: Seq[BasicAggregate]): MergedResult = merge(aggregates, groups, Nil)

  /** @param more functions of the other grouping columns, to which it does not matter how often a row occurs */
  def merge(aggregates: Seq[BasicAggregate], by: Seq[Attribute], more: Seq[Alias]): MergedResult = {
    val merged = aggregates.zip(weighted).map { case (aggregate, each) =>
      aggregate.kind.merge(each.buffer, each.weight).map(Alias(_, aggregate.kind.toString)())
    }
    val columns = merged.map(_.map(_.toAttribute))
    MergedResult(Aggregate(by, by ++ merged.flatten ++ more, plan), by, aggregates.zip(columns).toMap)
  }
}

private object PartialResult {

  /**
   * An aggregation buffer, and how many times it counts: the number of matching rows on the join's
   * other side.
   */
  final case class WeightedBuffer(buffer: Seq[Expression], weight: Expression)

  def of(plan: LogicalPlan, groups: Seq[Expression], weighted: Seq[WeightedBuffer]): PartialResult = {
    val columns = groups.map(Alias(_, "group")()) ++
      weighted.flatMap(each => each.buffer.map(Alias(_, "buffer")()) :+ Alias(each.weight, "weight")())
    reading(Project(columns, plan), groups, weighted)
  }

  /** Binds the groups and buffers to the plan's output, which has them in this order. */
  private def reading(plan: LogicalPlan, groups: Seq[Expression], weighted: Seq[WeightedBuffer]): PartialResult = {
    val columns = plan.output.iterator
    def next(like: Seq[Expression]) = like.toList.map(_ => columns.next())
    PartialResult(plan, next(groups), weighted.toList.map(each => WeightedBuffer(next(each.buffer), columns.next())))
  }
}

/** A plan with one row for each group, and the columns that hold each aggregate's merged buffer. */
private final case class MergedResult(plan: LogicalPlan, groups: Seq[Attribute], buffers: Map[BasicAggregate, Seq[Attribute]])
