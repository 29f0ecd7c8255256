package io.evenjoin.spark.plan

import io.evenjoin.spark.plan.StockJoin.streamedChildren
import io.evenjoin.spark.rows.RepeatableValues.isRepeatable
import org.apache.spark.sql.catalyst.expressions.{Expression, InputFileBlockLength, InputFileBlockStart, InputFileName, Nondeterministic}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage

/**
 * What an operator asks of the joins under it. A strategy cannot see above its join, so [[TagDemands]] carries each demand
 * down as a tag. The tag is on every operator that the demand reaches, since Spark makes some joins only later, from subqueries.
 *
 * @param isMadeBy whether an operator asks it of its children
 * @param passesThrough whether an operator of which it is asked asks it of its children in turn
 * @param showsUnder whether a tag under an operator proves the demand on it, if that operator is newer than the tags
 */
final class Demand private (
    name: String,
    private[plan] val isMadeBy: LogicalPlan => Boolean,
    private[plan] val passesThrough: LogicalPlan => Boolean,
    showsUnder: LogicalPlan => Boolean) {
  private[plan] val tag = TreeNodeTag[Unit](s"evenjoin.$name")

  /** Whether an operator above the plan makes this demand. */
  def isOn(plan: LogicalPlan): Boolean = plan.getTagValue(tag).nonEmpty || (plan match {
    case stage: LogicalQueryStage => isOn(stage.logicalPlan)
    case _ => showsUnder(plan) && plan.children.exists(isOn)
  })
}

object Demand {

  /**
   * A `LIMIT` or `show()` may stop the join early. Spark's join then never evaluates its condition on the later pairs, while
   * ours runs to its end first.
   */
  val FirstRows = new Demand("limited", isMadeBy = _.isInstanceOf[LocalLimit], passesThrough = streams, showsUnder = streams)

  /**
   * `randomSplit` runs its input once for each split, and needs the same rows in the same partitions each time. Ours depend
   * on the cluster's size, so after a loss some rows would be in two splits and others in none.
   */
  val SamePartitions = new Demand("split", isMadeBy = splits, passesThrough = _ => true, showsUnder = !_.isInstanceOf[Sample])

  /**
   * `input_file_name` and its siblings report the file that the task is reading at that moment, which is the row's own after
   * Spark's broadcast join, and none after ours.
   */
  val InputFile = new Demand("inputFileAsked", isMadeBy = asksForFile, passesThrough = _ => true, showsUnder = !asksForFile(_))

  /**
   * In `FROM ... INSERT ... INSERT ...`, Spark shuffles the sides of all joins before the first write. Our joins read their
   * sides at their turn, and so would see the rows of an earlier write. The statement as a whole makes this demand.
   */
  val ReadBeforeWrites = new Demand("multipleWrites", isMadeBy = _ => false, passesThrough = _ => true, showsUnder = _ => true)

  /**
   * Rows get a value from their position, by `monotonically_increasing_id`, `rand`, an index or a sample. Spark's broadcast
   * join leaves each row in its place, whichever columns a query reads, so two queries over one DataFrame agree on such values.
   * Our tiles depend on the width of the rows. A sort within partitions leaves ties in their order.
   */
  val Positions = new Demand("numbered", isMadeBy = numbers, passesThrough = node => streams(node) || isLocalSort(node), showsUnder = onlyStreams)

  /** The same through shuffles and any other operators, whose order of rows follows from that of their input. */
  val RowOrder = new Demand("belowNumbered", isMadeBy = numbers, passesThrough = _ => true, showsUnder = !numbers(_))

  /**
   * A column or a filter has a value that another query, such as a write of ours, is expected to repeat. No write of ours has
   * a sort over its join, so the demand ends there.
   */
  val RepeatableValues = new Demand(
    "repeatableValues",
    isMadeBy = node => !node.isInstanceOf[Aggregate] && drawsRepeatableValues(node),
    passesThrough = streams,
    showsUnder = onlyStreams)

  private[plan] val All = Seq(FirstRows, SamePartitions, InputFile, ReadBeforeWrites, Positions, RowOrder, RepeatableValues)

  def drawsRepeatableValues(node: LogicalPlan): Boolean = node.expressions.exists(isRepeatable)

  /** Spark starts each of these expressions anew from the index of its partition. */
  def dependsOnPosition(expression: Expression): Boolean =
    !expression.deterministic && expression.exists(_.isInstanceOf[Nondeterministic])

  private def streams(node: LogicalPlan): Boolean = streamedChildren(node).nonEmpty

  private def onlyStreams(node: LogicalPlan): Boolean = streams(node) && !numbers(node)

  private def numbers(node: LogicalPlan): Boolean = node match {
    // The second is `zipWithIndex`, and the default index of the pandas API.
    case _: Sample | _: AttachDistributedSequence => true
    // One task reads all rows of such a window, and leaves ties in their order.
    case window: Window if window.partitionSpec.forall(_.foldable) => true
    case _ => node.expressions.exists(dependsOnPosition)
  }

  private def splits(node: LogicalPlan): Boolean = {
    def isSorted(plan: LogicalPlan): Boolean = if (plan.isInstanceOf[Project]) isSorted(plan.children.head) else isLocalSort(plan)
    node.isInstanceOf[Sample] && isSorted(node.children.head)
  }

  private def isLocalSort(node: LogicalPlan): Boolean = PartialFunction.cond(node) { case sort: Sort => !sort.global }

  private def asksForFile(node: LogicalPlan): Boolean = node.expressions.filterNot(_.deterministic).exists(_.exists {
    case _: InputFileName | _: InputFileBlockStart | _: InputFileBlockLength => true
    case _ => false
  })
}

/** Gives each operator its [[Demand]]s, in one pass from the root. */
object TagDemands extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (LateJoins.mayJoin(plan)) give(plan, if (plan.collect { case write: Command => write }.size > 1) Seq(Demand.ReadBeforeWrites) else Nil)
    plan
  }

  private def give(node: LogicalPlan, demands: Seq[Demand]): Unit = {
    demands.foreach(demand => node.setTagValue(demand.tag, ()))
    val ofChildren = Demand.All.filter(demand => (demands.contains(demand) && demand.passesThrough(node)) || demand.isMadeBy(node))
    node.children.foreach(give(_, ofChildren))
  }
}
