package io.evenjoin.spark.evidence

import io.evenjoin.spark.shim.ShuffleStatistics
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.{AQEShuffleReadExec, BroadcastQueryStageExec, LogicalQueryStage, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, ShuffleExchangeExec}

/**
 * Evidence from Spark's own shuffle of a join's sides. Adaptive execution plans the join again once that has finished,
 * and knows each partition's bytes. They cost nothing, and hold for any side, however it was computed.
 *
 * Hashing makes partitions even, so what one has over the median is taken for one key. Bytes alone would not show a
 * large product, but the two sides' excess rows in the same partition do:
 *
 * {{{
 *   partition     0       1       2       3
 *   left rows     5,000   5,100   25,000  4,900      excess in 2:  20,000
 *   right rows    4,800   5,000   25,000  5,200                    20,000      400 million pairs
 * }}}
 */
object ShuffleSizes {

  /**
   * The least excess over the median that counts, as a fraction of it. A smaller one may be chance, or the rounding of
   * the sizes that map tasks report.
   */
  private val MinExcess = 0.25

  /**
   * The shuffle by the join's key that Spark has begun for this side, if any. A side that turns out small, such as an
   * aggregate, is broadcast from its shuffle, usually before the other side's shuffle has ended.
   */
  def stageOf(side: LogicalPlan): Option[ShuffleQueryStageExec] = side match {
    case LogicalQueryStage(_, stage) => shuffleUnder(stage).filter(_.output == stage.output)
    case _ => None
  }

  private def shuffleUnder(plan: SparkPlan): Option[ShuffleQueryStageExec] = plan match {
    case stage: ShuffleQueryStageExec => Some(stage).filter(_.shuffle.shuffleOrigin == ENSURE_REQUIREMENTS)
    case stage: BroadcastQueryStageExec => shuffleUnder(stage.broadcast.children.head)
    case read: AQEShuffleReadExec => shuffleUnder(read.child)
    case _ => None
  }

  /** None until both sides are shuffled. */
  def evidence(join: Join): Option[Evidence] = for {
    left <- rowsByPartition(join.left)
    right <- rowsByPartition(join.right)
    if left.length == right.length
  } yield {
    val keys = excess(left).zip(excess(right)).collect { case (l, r) if l + r > 0 => KeyRows(l.max(1), r.max(1)) }
    Evidence("Spark's shuffle", left.sum + right.sum, keys.map(_.pairs).sum, keys)
  }

  /**
   * Describes a key that may have a large product although it stands out on one side only. It must at least double its
   * partition there, and is assumed to have just under `MinExcess` of a partition on the other side.
   */
  def keyWithPossibleProduct(join: Join, minPairs: Long, factor: Int): Option[String] = for {
    left <- rowsByPartition(join.left)
    right <- rowsByPartition(join.right)
    keys = Seq((left, right), (right, left)).collect {
      case (own, other) if own.max > 2 * median(own) => KeyRows(own.max - median(own), MinExcess * median(other))
    }
    _ <- Evidence("", left.sum + right.sum, 0, keys).keyWithLargeProduct(minPairs, factor)
  } yield "Spark's shuffle shows a key that is hot in one side, and Spark would test each of its pairs against the inequality"

  private def rowsByPartition(side: LogicalPlan): Option[Seq[Double]] = for {
    stage <- stageOf(side) if stage.isMaterialized && stage.shuffle.isInstanceOf[ShuffleExchangeExec]
    rows <- stage.getRuntimeStatistics.rowCount
    bytes = ShuffleStatistics.bytesByPartition(stage).toSeq
    total = bytes.sum if total > 0
  } yield bytes.map(_ * rows.toDouble / total)

  private def excess(rows: Seq[Double]): Seq[Double] = {
    val usual = median(rows)
    rows.map(each => if (each > usual * (1 + MinExcess)) each - usual else 0)
  }

  private def median(rows: Seq[Double]): Double = rows.sorted.apply((rows.length - 1) / 2)
}
