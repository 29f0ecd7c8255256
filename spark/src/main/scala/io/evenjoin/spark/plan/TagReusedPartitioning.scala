package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions.{Alias, AttributeSet, Expression, SubqueryExpression}
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN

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
object TagReusedPartitioning extends Rule[LogicalPlan] with JoinSelectionHelper {
  private val Reused = TreeNodeTag[Unit]("evenjoin.reusedPartitioning")
  private val Grouped = TreeNodeTag[Unit]("evenjoin.groupedByKey")
  private val Merged = TreeNodeTag[Unit]("evenjoin.feedsMergeJoin")

  /**
   * @param columns those that the keys read
   * @param keys their number, unless a partitioning by only some of them will do
   */
  private final case class Clustering(columns: AttributeSet, keys: Option[Int]) {
    def isMetBy(joinKeys: Seq[Expression]): Boolean = AttributeSet(joinKeys).subsetOf(columns) && keys.forall(_ == joinKeys.length)
  }

  override def apply(plan: LogicalPlan): LogicalPlan = {
    for (operator <- plan.collect { case overJoin if overJoin.children.exists(_.containsPattern(JOIN)) => overJoin }) {
      // Under a write, the upper join is likely to be ours, which reads its sides to their ends.
      val tags = operator match {
        case _: Join if !plan.isInstanceOf[Command] => Seq(Reused, Merged)
        case _: Aggregate | _: Window => Seq(Reused, Grouped)
        case _ => Seq(Reused)
      }
      operator.children.zip(required(operator)).foreach { case (child, wanted) => mark(child, wanted, tags) }
    }
    plan
  }

  def isTagged(join: Join): Boolean = join.getTagValue(Reused).nonEmpty

  /** Whether the operator that would be spared its shuffle is an aggregate or a window. */
  def isGroupedByKey(join: Join): Boolean = join.getTagValue(Grouped).nonEmpty

  /** Whether Spark may stream the join's rows into a merge join, which stops reading them once its other side has ended. */
  def feedsMergeJoin(join: Join): Boolean = join.getTagValue(Merged).nonEmpty

  /** What the operator asks of each of its children, if anything. */
  private def required(operator: LogicalPlan): Seq[Clustering] = operator match {
    case aggregate: Aggregate => Seq(byAnyOf(aggregate.groupingExpressions))
    case window: Window => Seq(byAnyOf(window.partitionSpec))
    case groups: FlatMapGroupsInPandas => Seq(byAnyOf(groups.groupingAttributes))
    case repartition: RepartitionByExpression => Seq(byAllOf(repartition.partitionExpressions))
    // Such a subquery is rewritten as a join after this rule.
    case Filter(condition, _) if SubqueryExpression.hasInOrCorrelatedExistsSubquery(condition) => Seq(byAnyOf(Seq(condition)))
    case join: Join if !canPlanAsBroadcastHashJoin(UnbuiltScans.hiddenIn(join), conf) => keysOf(join).map(byAllOf)
    case _ => Nil
  }

  private def byAnyOf(keys: Seq[Expression]) = Clustering(AttributeSet(keys), None)

  private def byAllOf(keys: Seq[Expression]) = Clustering(AttributeSet(keys), Some(keys.length))

  private def mark(plan: LogicalPlan, wanted: Clustering, tags: Seq[TreeNodeTag[Unit]]): Unit = plan match {
    case project: Project =>
      val read = project.projectList.collect { case column: Alias if wanted.columns.contains(column) => column.child }
      mark(project.child, wanted.copy(columns = wanted.columns ++ AttributeSet(read)), tags)
    case join: Join =>
      if (keysOf(join).exists(wanted.isMetBy)) tags.foreach(join.setTagValue(_, ()))
      join.children.foreach(mark(_, wanted, tags))
    case _: Filter | _: Generate => mark(plan.children.head, wanted, tags)
    case _ =>
  }

  private def keysOf(join: Join): Seq[Seq[Expression]] = join match {
    case ExtractEquiJoinKeys(_, leftKeys, rightKeys, _, _, _, _, _) => Seq(leftKeys, rightKeys)
    case _ => Nil
  }
}
