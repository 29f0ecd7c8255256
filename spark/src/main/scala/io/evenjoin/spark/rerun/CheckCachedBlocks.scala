package io.evenjoin.spark.rerun

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.plan.{OtherExtensions, UnlessOff}
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.BlockFiles
import org.apache.spark.NarrowDependency
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.codegen.{CodegenContext, ExprCode}
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{CodegenSupport, ColumnarRule, ExternalRDDScanExec, RDDScanExec, SparkPlan}
import org.apache.spark.sql.execution.adaptive.{LogicalQueryStage, TableCacheQueryStageExec}
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import org.apache.spark.sql.vectorized.ColumnarBatch
import org.apache.spark.storage.RDDBlockId
import scala.collection.mutable
import scala.reflect.ClassTag

/**
 * Checks the blocks of the user's caches, persisted RDDs and local checkpoints in the tasks that read them. Spark takes the
 * end of a truncated file for the end of its partition. A query without a join is checked too, since it may fill another
 * cache, which a join reads later. Under the mode never, only a query with evenjoin's hint is.
 */
object CheckCachedBlocks extends ColumnarRule {
  private val Wanted = TreeNodeTag[Unit]("evenjoin.checkCachedBlocks")

  /** The plan of a stage does not show the hint of a join above it, hence the tag. */
  private object TagLeaves extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = {
      plan.collectWithSubqueries { case leaf: LeafNode => leaf }.foreach(_.setTagValue(Wanted, ()))
      plan
    }
  }

  private val tagLeaves = UnlessOff(TagLeaves)

  def beforePlanning(query: LogicalPlan): Unit =
    if (tagLeaves.needsAHint) tagLeaves(query): Unit
    // Another extension may replace the scans, and then no operator of ours is in the query.
    else if (OtherExtensions.areInActiveSession && !query.exists(_.isInstanceOf[LogicalQueryStage])) BlocksUnderShuffles.requireWholeIn(query)

  override def postColumnarTransitions: Rule[SparkPlan] = checked(_)

  private def checked(plan: SparkPlan): SparkPlan = plan match {
    case _: CheckCachedBlocksExec => plan
    case _ => if (isWanted(plan) && mayReadDisk(plan)) CheckCachedBlocksExec(plan) else plan.mapChildren(checked)
  }

  private def isWanted(node: SparkPlan): Boolean = !tagLeaves.needsAHint ||
    node.children.isEmpty && node.logicalLink.map(ScannedFiles.withoutStages).exists(_.exists(_.getTagValue(Wanted).nonEmpty))

  private def mayReadDisk(node: SparkPlan): Boolean = node match {
    case stage: TableCacheQueryStageExec => mayReadDisk(stage.plan)
    case scan: InMemoryTableScanExec => BlockFiles.mayHold(scan.relation)
    case scan: RDDScanExec => mayReadDisk(scan.rdd)
    case scan: ExternalRDDScanExec[_] => mayReadDisk(scan.rdd)
    case _ => false
  }

  private def mayReadDisk(rdd: RDD[_]): Boolean = RddLeaves.lineageOf(rdd).exists(_.getStorageLevel.useDisk)
}

/** It discards no block. One that is computed again may have other rows, and a task that is still reading would miss the damage. */
final case class CheckCachedBlocksExec(child: SparkPlan) extends RowCheckExec with CodegenSupport {
  @transient @volatile private var scanned: RDD[_] = _

  override def supportsColumnar: Boolean = child.supportsColumnar

  override def supportsRowBased: Boolean = child.supportsRowBased

  override def vectorTypes: Option[Seq[String]] = child.vectorTypes

  override protected def doExecute(): RDD[InternalRow] = checked(child.execute())

  override protected def doExecuteColumnar(): RDD[ColumnarBatch] = checked(child.executeColumnar())

  /** The scan of an RDD stays in one loop with the operators above it. */
  override def supportCodegen: Boolean = child.isInstanceOf[CodegenSupport] && generated.supportCodegen

  override def inputRDDs(): Seq[RDD[InternalRow]] = generated.inputRDDs().map(checked(_))

  override protected def doProduce(context: CodegenContext): String = generated.produce(context, this)

  override def doConsume(context: CodegenContext, input: Seq[ExprCode], row: ExprCode): String = consume(context, input)

  /** A join looks again before it releases its rows, since a block may have been cut while the stage ahead of the shuffle read it. */
  private[rerun] def checkUnderShuffles(): Unit = if (scanned != null) BlocksUnderShuffles.requireWhole(scanned)

  private def checked[T: ClassTag](scan: RDD[T]): RDD[T] = {
    BlockFiles.answerTasks(scan.context)
    // The plan that fills a cache has checks of its own.
    if (child.isInstanceOf[RDDScanExec] || child.isInstanceOf[ExternalRDDScanExec[_]]) scanned = scan
    checkUnderShuffles()
    CheckCachedBlocksExec.checkedInTasks(scan)
  }

  private def generated = child.asInstanceOf[CodegenSupport]

  override protected def withNewChildInternal(newChild: SparkPlan): CheckCachedBlocksExec = copy(child = newChild)
}

object CheckCachedBlocksExec {
  private def checkedInTasks[T: ClassTag](scan: RDD[T]): RDD[T] = {
    val blocks = Array.tabulate(scan.getNumPartitions)(blocksOf(scan, _))
    scan.mapPartitionsWithIndex(
      (partition, rows) => {
        requireWhole(blocks(partition))
        rows ++ {
          requireWhole(blocks(partition))
          Iterator.empty
        }
      },
      preservesPartitioning = true)
  }

  /** The blocks that the task of a partition may read from disk. */
  private def blocksOf(scan: RDD[_], partition: Int): Array[RDDBlockId] = {
    val seen = mutable.Set.empty[(RDD[_], Int)]
    val unseen = mutable.Queue[(RDD[_], Int)]((scan, partition))
    while (unseen.nonEmpty) {
      val next = unseen.dequeue()
      if (seen.add(next) && RddLeaves.showsInputs(next._1)) next._1.dependencies.foreach {
        case input: NarrowDependency[_] => input.getParents(next._2).foreach(parent => unseen.enqueue((input.rdd, parent)))
        case _ =>
      }
    }
    seen.iterator.filter(_._1.getStorageLevel.useDisk).map(each => RDDBlockId(each._1.id, each._2)).toArray
  }

  private def requireWhole(blocks: Array[RDDBlockId]): Unit = blocks.find(BlockFiles.isTruncated).foreach(block => throw truncated(block))

  private[rerun] def truncated(block: RDDBlockId): EvenJoinException =
    new EvenJoinException(
      ErrorCode.CORRUPT_INPUT,
      s"The cached block $block is shorter on disk than when it was written, so it lacks rows.",
      s"Unpersist that cache, which is RDD ${block.rddId} in Spark's Storage tab, and any that was filled from it, or make that checkpoint again. " +
        "Then run the query again.")
}
