package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.{Demand, JoinPolicy, TagSharedSides, UnbuiltScans}
import io.evenjoin.spark.rows.{Expressions, Infallible}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.FixedPointRules
import org.apache.spark.sql.catalyst.expressions.Attribute
import org.apache.spark.sql.catalyst.optimizer._
import org.apache.spark.sql.catalyst.plans.{LeftAnti, LeftSemi}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat

/**
 * Keeps a semi or anti join directly under its write. Spark's optimizer would move it below an aggregate, a window, a
 * union or a repartition of its left side, and the write would then be Spark's, and not atomic.
 *
 * {{{
 *   write(join(distinct(l), r))  --Before-->  write(join(Barrier(distinct(l)), r))  --optimizer, After-->  as it was
 * }}}
 *
 * If the write is not ours anyway, [[After]] moves the join as Spark would have.
 */
object KeepJoinUnderWrite {

  /** A node that no rule of Spark's moves a join through. A cached query is still found by its plan. */
  private final case class Barrier(child: LogicalPlan) extends UnaryNode {
    override def output: Seq[Attribute] = child.output

    override def maxRows: Option[Long] = child.maxRows

    override def doCanonicalize(): LogicalPlan = child.canonicalized

    override protected def withNewChildInternal(newChild: LogicalPlan): Barrier = copy(child = newChild)
  }

  private def isSemiOrAnti(join: Join): Boolean = join.joinType == LeftSemi || join.joinType == LeftAnti

  /** Runs before the optimizer. */
  object Before extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = plan match {
      case write: InsertIntoHadoopFsRelationCommand
          if write.fileFormat.isInstanceOf[ParquetFileFormat] && !Setting.MODE.text(conf).equalsIgnoreCase("never") =>
        write.mapChildren(withBarrier)
      case _ => plan
    }

    private def withBarrier(query: LogicalPlan): LogicalPlan = query match {
      case join: Join if isSemiOrAnti(join) && !isScan(join.left) =>
        join.withNewChildren(Seq(Barrier(join.left), join.right))
      case common: WithCTE => common.withNewPlan(withBarrier(common.plan))
      // A query over the same rows has the join where Spark moves it, and the write must give them the same positions.
      case _ if Demand.drawsRepeatableValues(query) => query
      case _ if keepsWriteOurs(query) => query.mapChildren(withBarrier)
      case _ => query
    }

    private def isScan(side: LogicalPlan): Boolean = side match {
      case _: CTERelationRef => false
      case _ => side.children.isEmpty || (keepsWriteOurs(side) && side.children.forall(isScan))
    }

    private def keepsWriteOurs(node: LogicalPlan): Boolean = node match {
      case _: Project | _: Filter | _: SubqueryAlias | _: View | _: ResolvedHint => true
      case _ => false
    }
  }

  /** Runs after the rules that move joins. */
  object After extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = plan match {
      case write: InsertIntoHadoopFsRelationCommand if write.exists(_.isInstanceOf[Barrier]) =>
        val kept = optimized(write.transformUp { case Barrier(side) => side })
        val moved = optimized(kept, PushDownLeftSemiAntiJoin, PushLeftSemiLeftAntiThroughJoin)
        if (ours(moved).nonEmpty) moved else ours(kept).fold(moved)(source => alsoMoved(kept, source.reason))
      case _ => plan
    }

    private def ours(write: LogicalPlan): Option[WrittenJoin] =
      WritePolicy.plan(UnbuiltScans.hiddenIn(write)).collect { case Right(DirectWrite(source: WrittenJoin, _, _, _)) => source }

    /**
     * If the left side may fail on everyday values, a copy of the join moves as in Spark, and removes their rows first.
     * The join under the write then keeps all rows, provided that its right side comes out the same both times.
     * It stays ours for the reason that it had, since a side with a join in it cannot be sampled.
     */
    private def alsoMoved(plan: LogicalPlan, reason: String): LogicalPlan = plan match {
      case join: Join if isSemiOrAnti(join) && mayRefuse(join.left) && join.deterministic && !TagSharedSides.mayDiffer(join.right) =>
        val moved = optimized(join, PushDownLeftSemiAntiJoin, PushLeftSemiLeftAntiThroughJoin)
        if (hasAtTop(moved, join)) join
        else {
          val above = join.copy(left = moved)
          above.copyTagsFrom(join)
          JoinPolicy.keep(above, reason)
          above
        }
      case _: Join => plan
      case _ => plan.mapChildren(alsoMoved(_, reason))
    }

    private def mayRefuse(side: LogicalPlan): Boolean =
      side.exists(_.expressions.exists(each => Infallible.refusesValues(each) || Expressions.callsUdf(each)))

    private def hasAtTop(plan: LogicalPlan, join: Join): Boolean = plan match {
      case _: Project | _: Filter => hasAtTop(plan.children.head, join)
      case top: Join => top.joinType == join.joinType
      case _ => false
    }

    /** Applies the rules that the barrier has held up. */
    private def optimized(plan: LogicalPlan, more: Rule[LogicalPlan]*): LogicalPlan = {
      val excluded = conf.optimizerExcludedRules.toSeq.flatMap(_.split(',')).map(_.trim)
      val rules = (PushDownPredicates +: more) ++ Seq(ColumnPruning, CollapseProject, CombineFilters, PruneFilters, RemoveNoopOperators)
      val allowed = rules.filterNot(rule => excluded.contains(rule.ruleName))
      FixedPointRules("Behind the barrier", conf.optimizerMaxIterations, allowed).execute(plan)
    }
  }
}
