package io.evenjoin.spark.sql

import io.evenjoin.spark.aggregate.AggregateBeforeJoin
import io.evenjoin.spark.asof.PartialFirstRows
import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.OPERATOR
import io.evenjoin.spark.plan.{ComputedOnce, JoinPolicy, UnbuiltScans, WholeStatements}
import io.evenjoin.spark.rerun.RecordWrittenShuffles
import io.evenjoin.storage.parquet.FileOptions
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, Empty2Null, NamedExpression, SortOrder}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.{PlanLater, SparkPlan, UnaryExecNode}
import org.apache.spark.sql.execution.adaptive.LogicalQueryStage
import org.apache.spark.sql.types.StringType

/** A query with a large join somewhere in it, whose last operators are Spark's. Our writer takes their rows, in their tasks. */
final class WrittenRows private (columns: Seq[NamedExpression], val query: LogicalPlan, val join: Join, isOfFolder: Boolean = false)
    extends WriteSource {
  override def operator(direct: DirectWrite): SparkPlan = EvenJoinWriteRowsExec(direct, PlanLater(rows))

  override def keep(): Unit = ()

  override def fileOptions(asked: FileOptions): FileOptions = if (isOfFolder) asked.ofAnyBytes else asked

  /**
   * The same rows for a plain folder, where a task's rows of one partition share a file, as in Spark.
   *
   * @param partitionColumns their ordinals. An empty text has the folder of null.
   */
  private[sql] def inFolder(partitionColumns: Seq[Int]): WrittenRows = {
    val withNulls = columns.zipWithIndex.map { case (column, ordinal) =>
      if (partitionColumns.contains(ordinal) && column.dataType == StringType) Alias(Empty2Null(column), column.name)() else column
    }
    new WrittenRows(withNulls, query, join, isOfFolder = true)
  }

  /** The written rows, ready to be planned. */
  private[sql] def rows: LogicalPlan = {
    WholeStatements.noteWriteAbove(query)
    RecordWrittenShuffles.in(query)
    val isAsItIs = columns.corresponds(query.output)(_.semanticEquals(_))
    RowsToWrite(RangeShuffle.in(if (isAsItIs) query else WrittenRows.projection(columns, query)))
  }
}

private[sql] object WrittenRows {

  /** None if the query has no join that earns our write. Adaptive execution cannot choose this write once it has begun. */
  def of(columns: Seq[NamedExpression], query: LogicalPlan): Option[Either[Fallback, WrittenRows]] = {
    val plan = UnbuiltScans.hiddenIn(query)
    if (plan.exists(_.isInstanceOf[LogicalQueryStage])) None
    else largeJoinIn(plan).map { join =>
      unknownOutside(join, plan).map(node => OPERATOR.because(s"evenjoin does not write the rows of ${node.nodeName}"))
        .toLeft(new WrittenRows(columns, plan, join))
    }
  }

  def largeJoinIn(query: LogicalPlan): Option[Join] = query.collectFirst { case join: Join if JoinPolicy.earnsOurWrite(join) => join }

  def projection(columns: Seq[NamedExpression], query: LogicalPlan): LogicalPlan =
    Project(columns.map(column => Alias(column.transform { case alias: Alias => alias.child }, column.name)()), query)

  def mayRunAgain(query: LogicalPlan): Boolean = !query.exists(node => !isKnown(node) || node.isInstanceOf[LogicalQueryStage])

  /** The policy has judged what is under the join. */
  private def unknownOutside(join: Join, plan: LogicalPlan): Option[LogicalPlan] =
    if (plan eq join) None
    else if (isKnown(plan)) plan.children.flatMap(unknownOutside(join, _)).headOption
    else Some(plan)

  /** These have no effect besides their rows, so that a failed attempt of the write can run them again. */
  private def isKnown(node: LogicalPlan): Boolean = node match {
    case _: Project | _: Filter | _: Generate | _: Sample | _: BatchEvalPython | _: ArrowEvalPython => true
    case _: Aggregate | _: Expand | _: Window | _: WindowGroupLimit | _: PartialFirstRows => true
    case _: Sort | _: Repartition | _: RepartitionByExpression | _: RebalancePartitions => true
    case _: GlobalLimit | _: LocalLimit | _: Offset => true
    case _: Join | _: Union | _: WithCTE | _: CTERelationDef | _: ComputedOnce => true
    case leaf: LeafNode => !leaf.isStreaming
    case _ => AggregateBeforeJoin.hasMade(node)
  }
}

/**
 * The root of the plan under our write. Without it, adaptive execution would plan a last `LIMIT` or `OFFSET` as for
 * `collect`, which keeps the order of the rows only on the driver.
 */
private[sql] final case class RowsToWrite(child: LogicalPlan) extends UnaryNode {
  override def output: Seq[Attribute] = child.output

  override protected def withNewChildInternal(newChild: LogicalPlan): RowsToWrite = copy(child = newChild)
}

private[sql] final case class RowsToWriteExec(child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override def outputOrdering: Seq[SortOrder] = child.outputOrdering

  override protected def doExecute(): RDD[InternalRow] = child.execute()

  override protected def withNewChildInternal(newChild: SparkPlan): RowsToWriteExec = copy(child = newChild)
}
