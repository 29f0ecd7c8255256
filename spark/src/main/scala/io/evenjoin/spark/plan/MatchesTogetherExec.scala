package io.evenjoin.spark.plan

import io.evenjoin.spark.shim.CatalystRules
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Coalesce, Literal, RowOrdering, XxHash64}
import org.apache.spark.sql.catalyst.plans.logical.{Join, MergeRows, NO_BROADCAST_AND_REPLICATION}
import org.apache.spark.sql.catalyst.plans.physical.HashPartitioning
import org.apache.spark.sql.execution.{RDDScanExec, SparkPlan, UnaryExecNode}
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import org.roaringbitmap.longlong.Roaring64Bitmap

/**
 * Brings all matches of a target row of `MERGE` into one task. `MERGE` must fail if a target row matches twice, and
 * Spark looks for that within each task. It would miss a row that matched once in each of two tiles, and write it
 * twice.
 *
 * {{{
 *   join --> fail on a row id that this task has seen --> shuffle by row id --> Spark's MergeRows, which checks again
 * }}}
 *
 * A valid `MERGE` has no more joined rows than input rows, so this shuffle is no larger than the join's own. The first
 * check keeps the product of an invalid one out of it. A join without tiles needs neither.
 *
 * @param rowId Spark's number for each target row; null beside a source row that matched nothing
 */
final case class MatchesTogetherExec(rowId: Attribute, child: SparkPlan) extends UnaryExecNode {
  override def output: Seq[Attribute] = child.output

  override protected def doExecute(): RDD[InternalRow] = {
    val rows = child.execute()
    if (child.collectFirst { case join: TiledJoin => join.keepsKeysWhole }.contains(true)) rows else shuffled(rows)
  }

  /** The shuffle is not in the plan, because adaptive execution refuses a new plan that has one more. */
  private def shuffled(joined: RDD[InternalRow]): RDD[InternalRow] = {
    val position = output.indexWhere(_.exprId == rowId.exprId)
    val rows = joined.mapPartitions(MatchesTogetherExec.failingOnRepeat(_, position))
    val content = new XxHash64(Literal(0) +: output.filter(column => RowOrdering.isOrderable(column.dataType)))
    val byRowId = HashPartitioning(Seq(Coalesce(Seq(rowId, content))), rows.getNumPartitions.max(1))
    ShuffleExchangeExec(byRowId, RDDScanExec(output, rows, "joined")).execute()
  }

  override protected def withNewChildInternal(newChild: SparkPlan): MatchesTogetherExec = copy(child = newChild)
}

/** Our operator, as [[MatchesTogetherExec]] sees it. */
trait TiledJoin {

  /** Whether all pairs of a key come from one task. Ask only once it has been executed. */
  def keepsKeysWhole: Boolean
}

object MatchesTogetherExec {

  /** Whether this is the join of a `MERGE` that looks for double matches. No query can spell the hint that says so. */
  def isNeededBy(join: Join): Boolean = join.hint.leftHint.exists(_.strategy.contains(NO_BROADCAST_AND_REPLICATION))

  def rowIdOf(join: Join): Option[Attribute] = join.output.find(_.name == MergeRows.ROW_ID)

  def over(join: Join, operator: SparkPlan): SparkPlan =
    if (isNeededBy(join)) MatchesTogetherExec(rowIdOf(join).get, operator) else operator

  private def failingOnRepeat(rows: Iterator[InternalRow], rowId: Int): Iterator[InternalRow] = {
    val seen = new Roaring64Bitmap
    rows.map { row =>
      if (!row.isNullAt(rowId)) {
        if (seen.contains(row.getLong(rowId))) throw CatalystRules.mergeCardinalityViolation()
        seen.addLong(row.getLong(rowId))
      }
      row
    }
  }
}
