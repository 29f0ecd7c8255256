package io.evenjoin.spark.plan

import io.evenjoin.spark.band.AsOf
import io.evenjoin.spark.rows.{Expressions, Infallible}
import io.evenjoin.spark.shim.SinceSpark40
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.BuildRight
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project}
import org.apache.spark.sql.execution.{ProjectExec, SparkPlan}

/**
 * Spark's broadcast join computes a column of its streamed side only where a row uses it, and so raises no error for a
 * row that it drops. We would compute it for every row. So where Spark would broadcast, a column that may fail moves
 * above the join. The streamed side is never padded, so the values are the same.
 *
 * {{{
 *   Join                                          Project kind, CAST(value AS INT)
 *   +- Project kind, CAST(value AS INT)    -->    +- Join
 *   +- a small table                                 +- Project kind, value
 *                                                    +- a small table
 * }}}
 */
private[spark] object DeferredColumns {

  /** The join under a projection of its deferred columns, if it has any. */
  def unapply(join: Join): Option[(Seq[NamedExpression], Join)] = for {
    built <- SinceSpark40.broadcastSide(UnbuiltScans.hiddenIn(join), hintOnly = false) if !join.condition.exists(AsOf.isIn)
    (streamed, other) = if (built == BuildRight) (join.left, join.right) else (join.right, join.left)
    // In a self-join, only the projection's aliases may tell the sides' columns apart.
    side <- Some(streamed).collect { case project: Project if project.references.intersect(other.outputSet).isEmpty => project }
    deferred = side.projectList.collect { case column: Alias if canWait(column, join) => column }
    if deferred.nonEmpty && side.projectList.forall(_.deterministic) && !TagSharedSides.hasSharedSide(join)
  } yield {
    val kept = side.projectList.filterNot(deferred.contains)
    val inputs = AttributeSet(deferred.flatMap(_.references)) -- kept.map(_.toAttribute)
    val early = Project(kept ++ side.child.output.filter(inputs.contains).distinct, side.child)
    val columns = join.output.map(column => deferred.find(_.exprId == column.exprId).getOrElse(column))
    val below = if (built == BuildRight) join.copy(left = early) else join.copy(right = early)
    below.copyTagsFrom(join)
    (columns, below)
  }

  /**
   * Whether Spark's broadcast join might skip a column that throws on everyday values, and that cannot move: it calls a
   * UDF, or is computed further down. An operator above the join may then be the one that drops the bad row.
   */
  def leavesFallible(join: Join): Boolean = SinceSpark40.broadcastSide(UnbuiltScans.hiddenIn(join), hintOnly = false).exists { built =>
    val below = unapply(join).fold(join)(_._2)
    hasFallible(if (built == BuildRight) below.left else below.right, join.references)
  }

  /** @param used the columns that Spark computes for every row too */
  private def hasFallible(side: LogicalPlan, used: AttributeSet): Boolean = side match {
    case Project(list, child) =>
      val (early, late) = list.partition(used.contains)
      late.exists(column => Infallible.refusesValues(column) || Expressions.callsUdf(column)) ||
      hasFallible(child, AttributeSet(early.flatMap(_.references)))
    case _: Filter | _: Join => side.children.exists(hasFallible(_, used ++ side.references))
    case _ => false
  }

  /** Plans a join that is ours, given the way to plan its operator. */
  def around(join: Join)(operator: Join => SparkPlan): SparkPlan = join match {
    case DeferredColumns(columns, below) => ProjectExec(columns, operator(below))
    case _ => operator(join)
  }

  /**
   * Spark too computes for every row a Python UDF, and what the condition reads. Any other UDF stays in its side as well:
   * it may be costly or have effects, and above the join it would run for each of a row's pairs.
   */
  private def canWait(column: Alias, join: Join): Boolean =
    !Infallible(column.child) && column.references.nonEmpty && !join.references.contains(column) && !column.exists {
      case _: UserDefinedExpression | _: PythonUDF | _: PlanExpression[_] | _: OuterReference => true
      case _ => false
    }
}
