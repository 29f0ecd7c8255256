package io.evenjoin.spark.asof

import io.evenjoin.core.batch.Side
import io.evenjoin.spark.band.{AsOf, Ordered, Sides}
import io.evenjoin.spark.plan.{JoinPolicy, TagPickedRows}
import io.evenjoin.spark.rows.Infallible
import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.plans.{Inner, LeftOuter}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.{AS_OF_JOIN, CTE}

/**
 * Takes over Spark's own `AsOfJoin`, which is SQL's `ASOF JOIN` and pandas' `merge_asof`. It stays Spark's node until
 * the planner.
 *
 * Spark mostly takes the partner with the least distance, which it computes by a subtraction. Where that may not be the
 * nearest in time, the join stays Spark's, so that its answer does not change.
 */
object SparksAsOfJoin extends PredicateHelper {
  private val Kept = TreeNodeTag[Unit]("evenjoin.keptAsOfJoin")

  def inject(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPlanNormalizationRule(_ => KeepUntilPlanner)
    extensions.injectOptimizerRule(_ => PushLeftFilters)
  }

  /** The same join with an [[AsOf]] in its condition, if the plan is an as-of join that our operator can run. */
  private[asof] def of(plan: LogicalPlan): Option[Join] = plan match {
    case node: AsOfJoin =>
      marked(node, bySorting = node.getTagValue(Kept).isEmpty).filter(JoinPolicy.mayTake).filterNot(TagPickedRows.isTagged)
    case _ => None
  }

  private[asof] def reasonToTake(node: LogicalPlan, join: Join): Option[String] = JoinPolicy.underSparksOperators(join).toOption.orElse {
    if (node.getTagValue(Kept).nonEmpty) Some("Spark would test every pair of a key")
    else Some("Spark would run it in one task").filter(_ => node.asInstanceOf[AsOfJoin].condition.isEmpty)
  }

  /** @param bySorting whether Spark would sort the sides. It then needs no distance to find the latest earlier row. */
  private def marked(node: AsOfJoin, bySorting: Boolean): Option[Join] = {
    val sides = Sides(node.left.outputSet, node.right.outputSet)
    def backward = Some(splitConjunctivePredicates(node.asOfCondition)).collect {
      case (first @ Ordered(earlier, _, _)) +: rest
          if bySorting && sides.of(earlier).contains(Side.RIGHT) && NearestJoin.canOrderBy(first, sides) =>
        rest.foldLeft[Expression](AsOf(first, Nil))(And)
    }
    // Spark's merge stops at a row's partner. We test other pairs too, and so could raise errors that it does not.
    val testsMayFail = node.condition.toSeq.flatMap(splitConjunctivePredicates).exists {
      case key @ EqualTo(a, b) if sides.of(key).isEmpty && sides.ofOpposite(a, b).nonEmpty => false
      case test => !Infallible(test)
    }
    NearestJoin.marked(node.asOfCondition, sides, SortOrder(node.orderExpression, Ascending), Nil).orElse(backward)
      .filter(_ => (node.joinType == Inner || node.joinType == LeftOuter) && !testsMayFail && sides.left.intersect(sides.right).isEmpty)
      .map(asOf => Join(node.left, node.right, node.joinType, Some((node.condition.toSeq :+ asOf).reduce(And)), JoinHint.NONE))
  }

  /**
   * Spark's first rule would turn a `merge_asof` into a subquery that tests all pairs. This asks it to wait for the
   * planner, as SQL's does.
   */
  private object KeepUntilPlanner extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUpWithPruning(_.containsPattern(AS_OF_JOIN)) {
      case node: AsOfJoin if !conf.useSortMergeAsOfJoinOperator(node.requiresSortMergeAsOfJoin) && hasOwnColumns(node) && isOurs(node) =>
        // Should the planner leave the join to Spark after all, its own as-of operator sorts by these.
        val (left, right) =
          splitConjunctivePredicates(node.asOfCondition).head.children.partition(_.references.subsetOf(node.left.outputSet))
        val kept = node.copy(leftSortExprs = left, rightSortExprs = right, requiresSortMergeAsOfJoin = true)
        kept.copyTagsFrom(node)
        kept.setTagValue(Kept, ())
        kept
    }

    private def isOurs(node: AsOfJoin): Boolean = marked(node, bySorting = false).exists(JoinPolicy.mayTake)

    /**
     * Whether the sides share no column id at any depth. If only an alias told them apart, the optimizer might remove
     * it: it keeps such aliases only under a `Join`.
     */
    private def hasOwnColumns(node: AsOfJoin): Boolean =
      !node.containsPattern(CTE) && AttributeSet(node.left.flatMap(_.output)).intersect(AttributeSet(node.right.flatMap(_.output))).isEmpty
  }

  /** Spark pushes a filter on the left columns into its subquery, but not under an `AsOfJoin`. */
  private object PushLeftFilters extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = plan.transformWithPruning(_.containsPattern(AS_OF_JOIN)) {
      case filter @ Filter(condition, node: AsOfJoin) if node.getTagValue(Kept).nonEmpty && condition.deterministic =>
        val (pushed, rest) =
          splitConjunctivePredicates(condition).partition(each => each.references.subsetOf(node.left.outputSet) && Infallible(each))
        pushed.reduceOption(And).fold[LogicalPlan](filter) { early =>
          val join = node.withNewChildren(Seq(Filter(early, node.left), node.right))
          TagPickedRows.noteFilteredLeft(join)
          rest.reduceOption(And).fold(join)(Filter(_, join))
        }
    }
  }
}
