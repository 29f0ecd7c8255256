package io.evenjoin.spark.rerun

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.shim.{CachedBlocks, Determinism, MapOutputs}
import java.util.WeakHashMap
import org.apache.spark.ShuffleDependency
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.trees.{TreeNode, TreeNodeTag}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec
import scala.jdk.CollectionConverters._

/**
 * Watches a cache or an RDD that a query reads, where the outputs of shuffles have no ages. A new plan of the query would
 * read the same shuffles and caches inside it. One of them is in doubt if a shuffle under it has lost an output, and
 * has run again or must do so for it. A cache is then discarded. A shuffle cannot be, since a rerun may keep the files
 * that it finds.
 */
private object AgelessLineage {
  private val Watched = TreeNodeTag[Watch]("evenjoin.agelessLineage")
  private val last = new WeakHashMap[AnyRef, Look]

  /** @param discards those of its caches before the query read it */
  private final class Watch(val rdd: RDD[_], val discards: Int)

  /**
   * @param outputs of the shuffles under a cache or a shuffle, lost or not
   * @param lost those that were lost when it was last empty
   */
  private final case class Look(outputs: Set[AnyRef], lost: Set[AnyRef], doubts: Int)

  /** Call it before the query reads the RDD. What that holds by now is the user's table. */
  def watchRdd(leaf: TreeNode[_], rdd: RDD[_]): Unit = if (!MapOutputs.areNamedByAttempt) watch(leaf, rdd, isOlder = true)

  /** Adaptive execution may have just run the shuffles of a cache that is not yet filled. */
  def watchCache(scan: SparkPlan, cache: RDD[_]): Unit = if (!MapOutputs.areNamedByAttempt) watch(scan, cache, isOlder = isFull(cache))

  /** Whether a cache that the operator reads has been discarded since. Throws if a shuffle is in doubt. */
  def mendsLoss(scan: SparkPlan): Boolean =
    scan.getTagValue(Watched).orElse(scan.logicalLink.filter(_ => scan.children.isEmpty).flatMap(_.getTagValue(Watched))).exists { watch =>
      if (doubtsOfShuffles(watch.rdd, isOlder = false) > 0) {
        Some(scan).collect { case cached: InMemoryTableScanExec => cached.relation }.foreach { cache =>
          MixedCaches.plansOf(cache).foreach(MixedCaches.add)
          StaleBroadcasts.requireUnmixed(cache)
        }
        throw new EvenJoinException(
          ErrorCode.NOT_REPEATABLE,
          "A shuffle under another was lost inside an RDD, and may have come out differently again. " +
            "With this shuffle manager or fetch protocol, they cannot be computed anew.",
          "Make the RDD again, and run the query again.")
      }
      discardsOfCaches(watch.rdd, isOlder = false) != watch.discards
    }

  private def watch(node: TreeNode[_], rdd: RDD[_], isOlder: Boolean): Unit = {
    val _ = doubtsOfShuffles(rdd, isOlder)
    node.setTagValue(Watched, new Watch(rdd, discardsOfCaches(rdd, isOlder)))
  }

  private def discardsOfCaches(rdd: RDD[_], isOlder: Boolean): Int =
    RddLeaves.cachesOf(rdd).map(cache => doubts(cache, cache, isOlder, isFull(cache))(CachedBlocks.discard(cache))).sum

  /** Spark itself starts an indeterminate shuffle over, or gives the job up. */
  private def doubtsOfShuffles(rdd: RDD[_], isOlder: Boolean): Int =
    RddLeaves.shufflesOf(rdd).filterNot(shuffle => Determinism.mayDiffer(shuffle.rdd)).map { shuffle =>
      if (outputsOf(shuffle).isEmpty) synchronized {
        last.put(shuffle, lookUnder(shuffle.rdd))
        0
      } else doubts(shuffle, shuffle.rdd, isOlder, MapOutputs.attempts(shuffle).size == shuffle.rdd.getNumPartitions)(())
    }.sum

  /** How often a cache or a shuffle of these rows has been in doubt. */
  private def doubts(holder: AnyRef, rows: RDD[_], isOlder: Boolean, isComplete: Boolean)(onDoubt: => Unit): Int = synchronized {
    val now = lookUnder(rows)
    val before = last.getOrDefault(holder, Look(if (isOlder) now.outputs else Set.empty, Set.empty, 0))
    if (now.lost != before.lost && !(isComplete && now.outputs.subsetOf(before.outputs))) {
      onDoubt
      last.put(holder, now.copy(doubts = before.doubts + 1))
    } else last.put(holder, before.copy(outputs = now.outputs))
    last.get(holder).doubts
  }

  private def lookUnder(rows: RDD[_]): Look = {
    val shuffles: Seq[ShuffleDependency[_, _, _]] = RddLeaves.shufflesOf(rows)
    Look(shuffles.flatMap(outputsOf).toSet, shuffles.flatMap(MapOutputs.lost(_).asScala).toSet, 0)
  }

  private def outputsOf(shuffle: ShuffleDependency[_, _, _]): Seq[AnyRef] = MapOutputs.byMapper(shuffle).asScala.toSeq.flatMap(_.asScala)

  private def isFull(cache: RDD[_]): Boolean = CachedBlocks.holders(cache).asScala.forall(!_.isEmpty)
}
