package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.aggregate._
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/**
 * Tags the joins under an operator that picks among rows that tie, such as `first` or `row_number`, if the query has it twice
 * and the uses read other columns or rows. Spark's join leaves ties in the same order for both. Ours orders rows by their
 * content and width, so the uses would pick different rows. Uses that read the very same rows get one order from ours too.
 */
object TagPickedRows extends Rule[LogicalPlan] with PredicateHelper {
  private val Picked = TreeNodeTag[Unit]("evenjoin.pickedTwice")
  private val FilteredLeft = TreeNodeTag[Unit]("evenjoin.filteredLeft")

  override def apply(plan: LogicalPlan): LogicalPlan = {
    val picking = plan.collectWithSubqueries { case node if LateJoins.mayJoin(node) && picks(node) => node }
    if (picking.size > 1) {
      val lineage = new ColumnLineage(plan)
      for {
        sameTies <- picking.groupBy(node => lineage.columnsBehind(lineage.groupsOf(node) ++ orderOf(node))).values
        uses <- TagOrderedFetches.usesAmong(sameTies)
        use <- uses
        if uses.exists(other => !readTheSame(use, other) && !hasOwnFilter(use, other, lineage) && !hasOwnFilter(other, use, lineage))
      } tagInputs(use)
    }
    plan
  }

  /** Does the same for the uses of a sum that depends on the order of its rows, unless all are the very same plan. */
  private[plan] def unlessAlike(uses: Seq[LogicalPlan]): Unit = if (!uses.forall(TagSharedSides.isSame(_, uses.head))) uses.foreach(tagInputs)

  private def tagInputs(use: LogicalPlan): Unit = use.children.foreach(_.foreach(_.setTagValue(Picked, ())))

  /** It looks at the sides too, since several rules make a join anew. */
  def isTagged(join: Join): Boolean = (join +: join.children).exists(hasTag)

  /** Records that a filter above an as-of join has been moved to its left side. */
  def noteFilteredLeft(join: LogicalPlan): Unit = join.setTagValue(FilteredLeft, ())

  private def hasTag(node: LogicalPlan): Boolean = node match {
    case stage: LogicalQueryStage => hasTag(stage.logicalPlan)
    case _ => node.getTagValue(Picked).nonEmpty
  }

  private def readTheSame(one: LogicalPlan, other: LogicalPlan): Boolean = one.children.corresponds(other.children)(TagSharedSides.isSame)

  /**
   * Whether the user has filtered one's rows by a column that no condition under the other reads. They are then two operators,
   * since the optimizer adds only tests of groups, of join keys and for nulls.
   */
  private def hasOwnFilter(one: LogicalPlan, other: LogicalPlan, lineage: ColumnLineage): Boolean = {
    def conditions(use: LogicalPlan) = use.collect { case node @ (_: Filter | _: Join) => node.expressions }.flatten
    val groups = lineage.columnsBehind(lineage.groupsOf(one) ++ one.getTagValue(FilteredLeft).toSeq.flatMap(_ => one.children.head.output))
    val readByOther = lineage.columnsBehind(conditions(other))
    conditions(one).flatMap(splitConjunctivePredicates)
      .filterNot(test => test.isInstanceOf[IsNotNull] || SubqueryExpression.hasSubquery(test))
      .map(test => lineage.columnsBehind(Seq(test)))
      .exists(columns => !columns.exists(groups) && !columns.subsetOf(readByOther))
  }

  private def orderOf(node: LogicalPlan): Seq[Expression] = node match {
    case window: Window => window.orderSpec
    case join: AsOfJoin => join.asOfCondition +: join.condition.toSeq
    case sort: Sort => sort.order
    case _: GlobalLimit | _: LocalLimit | _: Project => orderOf(node.children.head)
    case _ => Nil
  }

  private[plan] def picks(node: LogicalPlan): Boolean = node match {
    case _: Aggregate | _: Window => node.expressions.exists(_.exists(picks))
    case _ => node.isInstanceOf[GlobalLimit] || node.isInstanceOf[AsOfJoin]
  }

  private def picks(value: Expression): Boolean = value match {
    case WindowExpression(_: RankLike | _: CumeDist, _) => false
    case WindowExpression(_: AggregateExpression, window) => !includesAllTies(window.frameSpecification)
    case _: WindowExpression => true
    case call: AggregateExpression => !treatsRowsAlike(call.aggregateFunction) && !readsOneRow(call)
    case _ => false
  }

  private def includesAllTies(frame: WindowFrame): Boolean = frame match {
    case frame: SpecifiedWindowFrame => frame.frameType == RangeFrame || frame.isUnbounded
    case _ => false
  }

  /** The last digits of a sum are left to [[ComparedSums]]. */
  private def treatsRowsAlike(function: AggregateFunction): Boolean = function match {
    case _: Sum | _: Average | _: BitAggregate | _: HyperLogLogPlusPlus | _: PercentileBase => true
    case _: PivotFirst | _: BloomFilterAggregate => true
    case _ => TagSharedSides.ignoresOrder(function) || ComparedSums.addsDoubles(function)
  }

  /** Spark computes other functions beside several `DISTINCT` ones in a lower aggregate, and passes each result on by a `first`. */
  private def readsOneRow(call: AggregateExpression): Boolean = call.aggregateFunction.isInstanceOf[First] && call.filter.exists {
    case EqualTo(group: Attribute, IntegerLiteral(0)) => group.name == "gid" && !group.nullable
    case _ => false
  }
}
