package io.evenjoin.spark.plan

import io.evenjoin.spark.evidence.{Evidence, ShuffleSizes, TableSamples}
import io.evenjoin.spark.execution.ClusterSize
import io.evenjoin.spark.plan.FallbackCode._
import io.evenjoin.spark.plan.JoinEligibility.{clauseOf, emitsPairs}
import io.evenjoin.spark.plan.JoinPolicy.{Decision, cores}
import io.evenjoin.spark.plan.StockJoin.{alreadyExchanged, broadcast, hasBucketedSide}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.ExecutorState
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.UnsafeRow
import org.apache.spark.sql.catalyst.planning.PhysicalOperation
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.catalyst.plans.{FullOuter, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.trees.TreePattern.{JOIN, PLAN_EXPRESSION}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.internal.SQLConf
import scala.collection.compat._

/**
 * Whether our operator would be faster than Spark's. That has one of two reasons:
 *
 * {{{
 *   it is under our write, and is large ------------------------------------------+
 *                                                                                 +--> it pays
 *   before the join starts:      TableSamples --+-- evidence of a skewed key, ----+
 *   once Spark has shuffled it:  ShuffleSizes --+   or of a large product
 * }}}
 */
private object Benefit extends SQLConfHelper {

  /** A product is large if it has this many pairs for each input row. */
  private val LargeProduct = 4

  /**
   * The same for a join that Spark would broadcast. It is higher because we would add a shuffle that Spark does not
   * need.
   */
  private val LargeProductOfBroadcast = 64

  private val MinCoresForRepeatedTries = 16

  /** A copied row's object, its array's header and its node in a list. */
  private val HeldRowBytes = 88

  /** Spark takes longer to decode so much Parquet than our extra stages take. See journal/logs-through-sql.md. */
  private val LongScanBytesPerCore = 16L << 20

  private val MinCoresOfLongScan = 8

  /** With four columns of numbers, Spark's selective join took less CPU than ours. */
  private val MinColumnsOfLongScan = 12

  /** For a join whose rows go to Spark's operators. */
  def underSparksOperators(join: Join): Decision =
    if (Merges.isTagged(join) && gainsWithoutSkew(join)) Right("it is large, and its statement is a MERGE")
    else if (isLargeUnderWrite(join)) Right("it is large, and its statement ends in evenjoin's write")
    else evidence(join)(found => heavyKey(join, found).map(Right(_)).orElse(productOnEveryCore(join, found)))
      .orElse(hotKeyUnderBand(join).map(Right(_)))
      .getOrElse(Left(broadcast(join).getOrElse(NO_SKEW.because("nothing shows a skewed key or a large product"))))

  def bySizeOrEvidence(join: Join, ifLarge: String, hasLookups: Boolean = false): Decision =
    alreadyExchanged(join).orElse(tooSmallToWrite(join, hasLookups)).toLeft(ifLarge).left.flatMap { small =>
      evidence(join)(found => heavyKey(join, found).orElse(largeProduct(join, found))).toRight(small)
    }

  def largeProduct(join: Join): Option[String] = evidence(join)(largeProduct(join, _))

  /**
   * Applies `finding` to the best evidence that there is now: Spark's shuffle if it has begun one, and otherwise a
   * sample.
   */
  private def evidence[A](join: Join)(finding: Evidence => Option[A]): Option[A] = {
    // Under adaptive execution, the shuffle will show a key that is hot in one side alone at no cost.
    def sampled = TableSamples.evidence(join, conf.adaptiveExecutionEnabled || broadcast(join).nonEmpty, _.couldReach(minPairs.min(heldPairs(join))))
    (if (alreadyExchanged(join).isEmpty) sampled else ShuffleSizes.evidence(join)).flatMap(finding)
  }

  private def heavyKey(join: Join, evidence: Evidence): Option[String] = {
    def skewed = evidence.skewedKey(minPairs, cores(join), pairsCount(join))
    evidence.keyWithLargeProduct(minPairs, productFactor(join)).filter(_ => pairsCount(join))
      .orElse(if (broadcast(join).isEmpty) skewed else None)
      .orElse(evidence.keyWithMorePairsThan(heldPairs(join)).map(_ + ", whose pairs Spark's full join would hold in a task's heap"))
  }

  /**
   * How many pairs of one key fit in a task's part of half the heap. Spark's generated code for a full join emits them all
   * before it lets any go. Under a condition few may pass, but nothing shows how few.
   */
  private def heldPairs(join: Join): Long =
    if (join.joinType != FullOuter || !conf.wholeStageEnabled || !conf.getConf(SQLConf.ENABLE_FULL_OUTER_SORT_MERGE_JOIN_CODEGEN)) Long.MaxValue
    else {
      val spark = SparkSession.active.sparkContext
      val cluster = ClusterSize.firstSeen(spark, ("policy", JoinPolicy.fingerprint(join)))
      val rowBytes = HeldRowBytes + join.output.map(column => 8L + (if (UnsafeRow.isFixedLength(column.dataType)) 0 else column.dataType.defaultSize)).sum
      ExecutorState.heapBytes(spark) / 2 / (cluster.cores / cluster.workers.max(1)).max(1) / rowBytes
    }

  /**
   * Finds a key that is hot in one side of a band join whose tables cannot be sampled. A thousand rows of it on the
   * other side go unnoticed in Spark's shuffle, and yet make a large product. Spark tests all of that, and a band
   * avoids it.
   */
  private def hotKeyUnderBand(join: Join): Option[String] =
    ShuffleSizes.keyWithPossibleProduct(join, minPairs, productFactor(join)).filter { _ =>
      emitsPairs(join) && TableSamples.readsOtherSource(join) && clauseOf(join).exists(_.hasBand)
    }

  private def largeProduct(join: Join, evidence: Evidence): Option[String] =
    evidence.largeProduct(minPairs, productFactor(join)).filter(_ => emitsPairs(join))

  /**
   * Decides on a large product of many keys, which Spark spreads evenly too. We make and test pairs faster, but that
   * repays our extra stages only if every core has many.
   */
  private def productOnEveryCore(join: Join, evidence: Evidence): Option[Decision] =
    largeProduct(join, evidence).filter(_ => evidence.pairs / cores(join) > minPairs).map { product =>
      Either.cond(!TagReusedPartitioning.isTagged(join), product, KEY_PARTITIONING.because("an operator above it needs its rows partitioned by the key"))
    }

  private def minPairs: Long = Setting.MIN_PAIRS.number(conf)

  private def productFactor(join: Join): Int = if (broadcast(join).isEmpty) LargeProduct else LargeProductOfBroadcast

  /**
   * Whether a key's pairs count as work that we would do sooner. A semi or anti join is done with a row at its first
   * match, but each tile of that row looks for one anew. Without a band, that pays only if many cores take over from
   * one task of Spark's.
   */
  private def pairsCount(join: Join): Boolean = emitsPairs(join) || clauseOf(join).exists { clause =>
    if (clause.testsEveryPair) broadcast(join).isEmpty && cores(join) >= MinCoresForRepeatedTries else clause.hasPredicates
  }

  def minBytes: Long = Setting.MIN_JOIN_BYTES.number(conf)

  private def isLarge(join: Join): Boolean = join.children.map(JoinSizes.likelyBytes).sum >= minBytes

  private def tooSmallToWrite(join: Join, hasLookups: Boolean): Option[Fallback] = broadcast(join).filterNot(_ => beatsBroadcast(join, hasLookups)).orElse {
    if (!isLarge(join)) Some(SMALL_JOIN.because(s"its sides have under $minBytes bytes (${Setting.MIN_JOIN_BYTES.key})"))
    else Option.when(!WholeStatements.areTaken && hasBucketedSide(join))(KEY_PARTITIONING.because("a side is already bucketed by the key"))
  }

  /** A value that depends on a row's position must be the same in a query without the write. */
  private def isLargeUnderWrite(join: Join): Boolean =
    WholeStatements.hasWriteAbove(join) && !Demand.RowOrder.isOn(join) && gainsWithoutSkew(join)

  /** If the rows are grouped by the key, their further shuffle costs all that our join saves. */
  private def gainsWithoutSkew(join: Join): Boolean =
    !TagReusedPartitioning.isGroupedByKey(join) && alreadyExchanged(join).orElse(broadcast(join)).isEmpty && isLarge(join)

  /**
   * Whether a broadcast join has much to write, because it keeps every row of its large side, or much to decode. A lookup
   * over another join leaves the write to that one. Lookups above the join may drop most of the rows that we have decoded.
   */
  private def beatsBroadcast(join: Join, hasLookups: Boolean): Boolean = !join.children.exists(_.containsPattern(JOIN)) &&
    (join.joinType == LeftOuter || join.joinType == RightOuter || (!hasLookups && join.children.exists(isLongScan(_, join))))

  /**
   * Spark decodes every column of every row, and our reader only the keys of a row without a partner. A subquery may
   * prune partitions by Spark's broadcast, which would save more.
   */
  private def isLongScan(side: LogicalPlan, join: Join): Boolean = side match {
    case PhysicalOperation(columns, _, table: LogicalRelation)
        if columns.size >= MinColumnsOfLongScan && isParquet(table) && !side.containsPattern(PLAN_EXPRESSION) =>
      val busyCores = JoinSizes.likelyBytes(side).min(JoinSizes.storedBytes(side)) / LongScanBytesPerCore
      busyCores >= MinCoresOfLongScan && busyCores >= cores(join)
    case _ => false
  }

  private def isParquet(table: LogicalRelation): Boolean =
    Some(table.relation).collect { case files: HadoopFsRelation => files.fileFormat }.exists(_.isInstanceOf[ParquetFileFormat])
}
