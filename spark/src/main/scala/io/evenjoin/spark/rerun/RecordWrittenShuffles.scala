package io.evenjoin.spark.rerun

import io.evenjoin.spark.execution.lineage.RepeatedShuffles
import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.TaskContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.{InternalRow, SQLConfHelper}
import org.apache.spark.sql.catalyst.expressions.{Expression, NonSQLExpression, UnsafeRow, UserDefinedExpression, XXH64}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.plans.physical.{HashPartitioning, Partitioning, RangePartitioning, RoundRobinPartitioning, SinglePartition}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec

/**
 * Has the shuffles of a query whose rows Spark computes for our writer report to [[RepeatedShuffles]]. A loss then costs
 * only the lost tasks, unless they really come out differently.
 */
object RecordWrittenShuffles extends ColumnarRule with SQLConfHelper {
  private val Written = TreeNodeTag[Unit]("evenjoin.written")

  /** Call it before the query is planned. Under adaptive execution this rule sees only one stage, hence the tag. */
  def in(query: LogicalPlan): Unit =
    ScannedFiles.withoutStages(query).collectWithSubqueries { case node => node }.foreach(_.setTagValue(Written, ()))

  override def postColumnarTransitions: Rule[SparkPlan] = _.transformUp {
    case shuffle: ShuffleExchangeExec
        if !shuffle.child.isInstanceOf[RecordShuffleExec] && isWritten(shuffle) && followsFromRows(shuffle.outputPartitioning) =>
      shuffle.withNewChildren(Seq(RecordShuffleExec(shuffle.child)))
  }

  private def isWritten(shuffle: SparkPlan): Boolean = PlannedShuffles.queryOf(shuffle).exists(_.exists(_.getTagValue(Written).nonEmpty))

  /** Whether a map task that gets the same rows in any order sends the same ones to each partition. */
  private def followsFromRows(partitioning: Partitioning): Boolean = partitioning match {
    case SinglePartition => true
    case hash: HashPartitioning => hash.expressions.forall(isPure)
    // The bounds come from a sample, but the driver draws them once for all attempts.
    case range: RangePartitioning => range.ordering.forall(isPure)
    case _: RoundRobinPartitioning => conf.sortBeforeRepartition
    case _ => false
  }

  /** A user's code may be wrongly marked as deterministic. */
  private def isPure(key: Expression): Boolean =
    key.deterministic && !key.exists(part => part.isInstanceOf[UserDefinedExpression] || part.isInstanceOf[NonSQLExpression])
}

/** Reports a checksum of every byte of a map task's rows, in any order. Unlike [[ChecksumRowsExec]], it rounds no sum. */
final case class RecordShuffleExec(child: SparkPlan) extends RowCheckExec {
  override protected def doExecute(): RDD[InternalRow] = {
    val reports = RepeatedShuffles.reports(sparkContext)
    child.execute().mapPartitionsWithIndex { (mapper, rows) =>
      var checksum = 0L
      rows.map { row =>
        // A shuffle takes only unsafe rows.
        val bytes = row.asInstanceOf[UnsafeRow]
        checksum += XXH64.hashUnsafeBytes(bytes.getBaseObject, bytes.getBaseOffset, bytes.getSizeInBytes, 0)
        row
      } ++ {
        reports.add(new RepeatedShuffles.Report(TaskContext.get().stageId(), mapper, checksum))
        Iterator.empty
      }
    }
  }

  override protected def withNewChildInternal(newChild: SparkPlan): RecordShuffleExec = copy(child = newChild)
}
