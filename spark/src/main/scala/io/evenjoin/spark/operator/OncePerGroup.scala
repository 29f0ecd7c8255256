package io.evenjoin.spark.operator

import io.evenjoin.spark.plan.ConditionMarker
import io.evenjoin.spark.shim.SessionScope
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical.{Project, WindowGroupLimit}
import org.apache.spark.sql.execution.{LogicalRDD, QueryExecution, SparkPlan}

/**
 * Marks an as-of join that emits only the first row of each group of left rows, as `row_number() = 1` does. Analysts
 * group by a row's id, so that each group is one row and there is nothing to drop. But no table promises that, so the
 * data is checked:
 *
 * {{{
 *   are the ids unique? --+-- yes ---------------------------------------------------+--> the as-of join
 *                         +-- no --> as-of join --> each group's first left row -----+
 * }}}
 *
 * Both sides are read more than once, and so must be files.
 *
 * @param ids some of `groups`, which are likely to be unique by themselves
 * @param order of the join's rows, which must agree with the join's own choice among a row's partners
 */
final case class OncePerGroup(ids: Seq[Expression], groups: Seq[Expression], order: Seq[SortOrder])
    extends Predicate with Unevaluable with ConditionMarker {
  override def children: Seq[Expression] = ids ++ groups ++ order

  override def nullable: Boolean = false

  override def toString: String = groups.mkString("once for each (", ", ", ")")

  override def sql: String = groups.map(_.sql).mkString("ONCE FOR EACH (", ", ", ")")

  override protected def withNewChildrenInternal(changed: IndexedSeq[Expression]): OncePerGroup =
    OncePerGroup(
      changed.take(ids.size),
      changed.slice(ids.size, ids.size + groups.size),
      changed.takeRight(order.size).map(_.asInstanceOf[SortOrder]))

  /** The left rows that the join must take. */
  private[operator] def leftOf(join: EvenJoinExec): SparkPlan =
    SessionScope.run(join.session)(if (UniqueIds.in(join.left, ids)) join.left else firstRows(join))

  /** Rows that tie are ordered by their other columns, so that a rerun keeps the same one. */
  private def firstRows(join: EvenJoinExec): SparkPlan = {
    val all = join.copy(condition = join.condition.transform { case And(rest, _: OncePerGroup) => rest })
    val ties = join.left.output.filter(column => RowOrdering.isOrderable(column.dataType)).map(SortOrder(_, Ascending))
    val first = WindowGroupLimit(groups, order ++ ties, RowNumber(), 1, LogicalRDD(all.output, all.execute())(join.session))
    QueryExecution.prepareExecutedPlan(join.session, Project(join.left.output, first))
  }
}
