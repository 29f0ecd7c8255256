package io.evenjoin.spark.rerun

import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.{BlockFiles, CachedBlocks, MapOutputs}
import org.apache.spark.SparkContext
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.columnar.InMemoryRelation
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

  /** The same check for caches that another extension may scan, with no operator of ours in its tasks. */
  def requireWholeIn(query: LogicalPlan): Unit = {
    val filled = filledCachesOf(query)
    for (spark <- filled.headOption.map(_.context)) {
      BlockFiles.answerTasks(spark)
      findTruncated(spark, filled, Set.empty, Rounds).foreach(block => throw CheckCachedBlocksExec.truncated(block))
    }
  }

  /** A cache that is not yet filled reads those of its own query. */
  private def filledCachesOf(query: LogicalPlan): Seq[RDD[_]] = query.collectWithSubqueries { case cache: InMemoryRelation =>
    def scans = StaleBroadcasts.nodes(cache.cachedPlan).filter(_.children.isEmpty).flatMap(_.logicalLink).map(ScannedFiles.withoutStages)
    BlockFiles.rddIfFilled(cache).fold(scans.flatMap(filledCachesOf))(blocks => if (BlockFiles.mayHold(cache)) Seq(blocks) else Nil)
  }.flatten

  @tailrec
  private def findTruncated(spark: SparkContext, caches: Seq[RDD[_]], asked: Set[BlockManagerId], rounds: Int): Option[RDDBlockId] = {
    val copies = for {
      cache <- caches
      (holders, partition) <- CachedBlocks.places(cache).asScala.zipWithIndex
      holder <- holders.asScala if !asked(holder)
    } yield (holder, RDDBlockId(cache.id, partition))
    val questions = copies.groupBy(_._1).toArray.map { case (holder, own) => (holder, own.map(_._2).toArray) }
    if (questions.isEmpty) None
    else if (rounds == 0) {
      LoggerFactory.getLogger(getClass).warn(s"${copies.size} cached blocks were not checked for truncation, since their hosts ran no task.")
      None
    } else {
      val places = questions.toList.zipWithIndex.map { case ((holder, _), number) => (number.toString, Seq(s"executor_${holder.host}_${holder.executorId}")) }
      // Only text and numbers pass through the user's serializer, which may refuse other classes.
      val answers = spark.makeRDD[String](places)
        .map(_.toInt)
        .filter(questions(_)._1.host == BlockFiles.host)
        .flatMap(number => Seq(number, questions(number)._2.indexWhere(BlockFiles.isTruncated)))
        .collect().grouped(2).map(answer => (questions(answer(0)), answer(1))).toList
      val found = answers.flatMap { case ((_, blocks), truncated) => blocks.lift(truncated) }.headOption
      if (found.nonEmpty) found else findTruncated(spark, caches, asked ++ answers.map { case ((holder, _), _) => holder }, rounds - 1)
    }
  }
}
