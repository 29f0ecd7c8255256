package io.evenjoin.spark.rerun

import io.evenjoin.spark.shim.{BlockFiles, CachedBlocks, MapOutputs}
import org.apache.spark.SparkContext
import org.apache.spark.rdd.RDD
import org.apache.spark.storage.{BlockManagerId, RDDBlockId}
import org.slf4j.LoggerFactory
import scala.annotation.tailrec
import scala.jdk.CollectionConverters._

/**
 * Checks the cached blocks that the user's own RDD code reads ahead of a shuffle. No operator of ours is in those tasks,
 * so a job asks each executor that holds such a block.
 */
private object BlocksUnderShuffles {

  /** Spark may run a task away from a busy executor, which is then asked again. */
  private val Rounds = 5

  def requireWhole(rdd: RDD[_]): Unit = {
    val shuffles = RddLeaves.shufflesOf(rdd)
    val caches = RddLeaves.lineageOf(rdd).filter(_.getStorageLevel.useDisk)
    def readersOf(cache: Int) = shuffles.iterator.filter(shuffle => RddLeaves.lineageOf(shuffle.rdd).exists(_.id == cache))
    findTruncated(rdd.context, caches.filter(cache => readersOf(cache.id).nonEmpty), Set.empty, Rounds).foreach { block =>
      // They would keep the short rows even after the cache is unpersisted.
      readersOf(block.rddId).filterNot(MapOutputs.attempts(_).isEmpty).foreach(MapOutputs.discard(_))
      throw CheckCachedBlocksExec.truncated(block)
    }
  }

  @tailrec
  private def findTruncated(spark: SparkContext, caches: Seq[RDD[_]], asked: Set[BlockManagerId], rounds: Int): Option[RDDBlockId] = {
    val copies = for {
      cache <- caches
      (holders, partition) <- CachedBlocks.places(cache).asScala.zipWithIndex
      holder <- holders.asScala if !asked(holder)
    } yield (holder, RDDBlockId(cache.id, partition))
    val questions = copies.groupBy(_._1).toList.map { case (holder, own) =>
      ((holder, own.map(_._2).toArray), Seq(s"executor_${holder.host}_${holder.executorId}"))
    }
    if (questions.isEmpty) None
    else if (rounds == 0) {
      LoggerFactory.getLogger(getClass).warn(s"${copies.size} cached blocks were not checked for truncation, since their hosts ran no task.")
      None
    } else {
      val answers = spark.makeRDD[(BlockManagerId, Array[RDDBlockId])](questions)
        .filter(_._1.host == BlockFiles.host)
        .map(question => (question._1, question._2.find(BlockFiles.isTruncated)))
        .collect()
      val found = answers.flatMap(_._2).headOption
      if (found.nonEmpty) found else findTruncated(spark, caches, asked ++ answers.map(_._1), rounds - 1)
    }
  }
}
