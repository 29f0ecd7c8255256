package io.evenjoin.spark.aggregate

import io.evenjoin.spark.aggregate.PartialResult.Term
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Expression}
import org.apache.spark.sql.catalyst.plans.logical.{Aggregate, LogicalPlan, Project, Union}

/** A plan whose every row stands for some rows of one group, with a term for each measure of a [[AggregateSpec]]. */
private final case class PartialResult(plan: LogicalPlan, groups: Seq[Attribute], terms: Seq[Term]) {
  def union(other: PartialResult): PartialResult = PartialResult.reading(Union(plan, other.plan), groups, terms)

  def total(measures: Seq[Measure]): Summary = {
    val states = measures.zip(terms).map { case (measure, term) =>
      measure.kind.total(term.state, term.weight).map(Alias(_, measure.kind.toString)())
    }
    val columns = states.map(_.map(_.toAttribute))
    Summary(Aggregate(groups, groups ++ states.flatten, plan), groups, measures.zip(columns).toMap)
  }
}

private object PartialResult {

  /** A measure's state, and how many times over it counts. */
  final case class Term(state: Seq[Expression], weight: Expression)

  def of(plan: LogicalPlan, groups: Seq[Expression], terms: Seq[Term]): PartialResult = {
    val columns = groups.map(Alias(_, "group")()) ++
      terms.flatMap(term => term.state.map(Alias(_, "state")()) :+ Alias(term.weight, "weight")())
    reading(Project(columns, plan), groups, terms)
  }

  /** The plan's columns are these, in this order. */
  private def reading(plan: LogicalPlan, groups: Seq[Expression], terms: Seq[Term]): PartialResult = {
    val columns = plan.output.iterator
    def next(like: Seq[Expression]) = like.toList.map(_ => columns.next())
    PartialResult(plan, next(groups), terms.toList.map(term => Term(next(term.state), columns.next())))
  }
}

/** A plan with one row for each group: the answer to a [[AggregateSpec]]. */
private final case class Summary(plan: LogicalPlan, groups: Seq[Attribute], states: Map[Measure, Seq[Attribute]])
