package io.evenjoin.spark.operator

import org.apache.spark.sql.catalyst.expressions.{AliasHelper, AttributeSet, Expression, SubqueryExpression}
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag

/**
 * Tags the joins whose partitioning by key may spare an operator above them its shuffle. Our join's rows are not
 * partitioned by key, so that operator would have to shuffle a whole product. A strategy cannot see the operators above
 * a join, hence the tag.
 *
 * {{{
 *   Window PARTITION BY k, x       Join ON k       Join ON k, x      Join ON k, with a side to broadcast
 *     Join ON k: tagged              Join ON k:      Join ON k:        Join ON k: not tagged
 *                                    tagged          not tagged
 * }}}
 */
object TagReusedPartitioning extends Rule[LogicalPlan] with AliasHelper with JoinSelectionHelper {
  private val Reused = TreeNodeTag[Unit]("evenjoin.reusedPartitioning")

  /** @param needsAll false if a partitioning by only some of the keys will do */
  private final case class Clustering(keys: Seq[Expression], needsAll: Boolean = false) {
    def isMetBy(joinKeys: Seq[Expression]): Boolean =
      AttributeSet(joinKeys).subsetOf(AttributeSet(keys)) && (!needsAll || joinKeys.length == keys.length)
  }

  override def apply(plan: LogicalPlan): LogicalPlan = {
    plan.foreach(operator => operator.children.zip(required(operator)).foreach { case (child, wanted) => mark(child, wanted) })
    plan
  }

  def isTagged(join: Join): Boolean = join.getTagValue(Reused).nonEmpty

  /** What the operator asks of each of its children, if anything. */
  private def required(operator: LogicalPlan): Seq[Clustering] = operator match {
    case aggregate: Aggregate => Seq(Clustering(aggregate.groupingExpressions))
    case window: Window => Seq(Clustering(window.partitionSpec))
    case groups: FlatMapGroupsInPandas => Seq(Clustering(groups.groupingAttributes))
    case repartition: RepartitionByExpression => Seq(Clustering(repartition.partitionExpressions, needsAll = true))
    // Such a subquery is rewritten as a join after this rule.
    case Filter(condition, _) if SubqueryExpression.hasInOrCorrelatedExistsSubquery(condition) => Seq(Clustering(Seq(condition)))
    case join: Join if !canPlanAsBroadcastHashJoin(join, conf) => keysOf(join).map(Clustering(_, needsAll = true))
    case _ => Nil
  }

  private def mark(plan: LogicalPlan, wanted: Clustering): Unit = plan match {
    case project: Project => mark(project.child, wanted.copy(keys = wanted.keys.map(replaceAlias(_, getAliasMap(project)))))
    case join: Join =>
      if (keysOf(join).exists(wanted.isMetBy)) join.setTagValue(Reused, ())
      join.children.foreach(mark(_, wanted))
    case _: Filter | _: Generate => mark(plan.children.head, wanted)
    case _ =>
  }

  private def keysOf(join: Join): Seq[Seq[Expression]] = join match {
    case ExtractEquiJoinKeys(_, leftKeys, rightKeys, _, _, _, _, _) => Seq(leftKeys, rightKeys)
    case _ => Nil
  }
}
