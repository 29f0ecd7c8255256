package io.evenjoin.spark.sql

import io.evenjoin.spark.shim.ShuffleStatistics
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{CoalescedPartitionSpec, FilterExec, GenerateExec, ProjectExec, SortExec, SparkPlan}
import org.apache.spark.sql.execution.adaptive.{AQEShuffleReadExec, BroadcastQueryStageExec, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange.{ENSURE_REQUIREMENTS, REPARTITION_BY_COL, ShuffleOrigin}
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec
import org.apache.spark.sql.execution.window.{WindowExec, WindowGroupLimitExec}
import org.apache.spark.sql.internal.SQLConf
import scala.collection.mutable

/**
 * Coalesces the shuffle that the last stage of our write reads into whole waves of equal tasks. Spark ends a task before it
 * exceeds a core's share, so it usually makes a few more tasks than cores, and most cores idle while those run.
 *
 * {{{
 *   32 equal partitions on 4 cores     Spark    7 7 7 7 | 4     takes 11
 *                                      here     8 8 8 8         takes 8
 * }}}
 *
 * As in Spark, a task reads whole, neighbouring partitions, so groups stay together and ranges stay in order.
 */
private[sql] object EvenWaves extends Rule[SparkPlan] {

  /** Spark's tasks stay unless the new ones take at most this fraction of their time. */
  private val MaxTimeRatio = 0.95

  override def apply(plan: SparkPlan): SparkPlan =
    if (!plan.isInstanceOf[RowsToWriteExec] || !readsOneShuffle(plan) || plan.exists(mayDependOnTasks)) plan
    else plan.transformUp { case read: AQEShuffleReadExec if read.isCoalescedRead => evened(read) }

  /** Two shuffles may have to be partitioned alike. */
  private def readsOneShuffle(stage: SparkPlan): Boolean = stage.collectLeaves().count(_.isInstanceOf[ShuffleQueryStageExec]) == 1

  /** A seeded sample or a generated id follows a row's task and position, and must agree with other uses of its DataFrame. */
  private def mayDependOnTasks(node: SparkPlan): Boolean = node match {
    case _: ShuffleQueryStageExec | _: BroadcastQueryStageExec | _: AQEShuffleReadExec | _: RowsToWriteExec => false
    case _: ProjectExec | _: FilterExec | _: GenerateExec | _: BroadcastHashJoinExec | _: SortExec | _: BaseAggregateExec |
        _: WindowExec | _: WindowGroupLimitExec => !node.expressions.forall(_.deterministic)
    case _ => true
  }

  private def evened(read: AQEShuffleReadExec): SparkPlan = read.child match {
    // With REBALANCE, the user has asked for Spark's sizes.
    case stage: ShuffleQueryStageExec if Seq[ShuffleOrigin](ENSURE_REQUIREMENTS, REPARTITION_BY_COL).contains(stage.shuffle.shuffleOrigin) =>
      val sparks = read.partitionSpecs.collect { case task: CoalescedPartitionSpec => task }
      val cores = conf.getConf(SQLConf.COALESCE_PARTITIONS_MIN_PARTITION_NUM).getOrElse(stage.session.sparkContext.defaultParallelism)
      val even = if (sparks.size > cores) inWaves(stage, cores) else None
      even.filter(time(_, cores) <= MaxTimeRatio * time(sparks, cores)).fold(read)(AQEShuffleReadExec(stage, _))
    case _ => read
  }

  /** Returns the fewest waves whose mean task has at most the advisory size, unless their tasks would be too small. */
  private def inWaves(stage: ShuffleQueryStageExec, cores: Int): Option[Seq[CoalescedPartitionSpec]] = {
    val bytes = ShuffleStatistics.bytesByPartition(stage)
    val advisoryBytes = stage.advisoryPartitionSize.getOrElse(conf.getConf(SQLConf.ADVISORY_PARTITION_SIZE_IN_BYTES))
    val tasks = cores * math.ceil(bytes.sum.toDouble / advisoryBytes.toDouble / cores)
    val isPossible = tasks > 0 && tasks <= bytes.length &&
      bytes.sum / tasks.toLong >= conf.getConf(SQLConf.COALESCE_PARTITIONS_MIN_PARTITION_SIZE)
    if (isPossible) Some(cut(bytes, tasks.toInt)) else None
  }

  /** Divides the bytes into equal shares, and gives each partition to the share that has its middle. */
  def cut(bytes: Array[Long], shares: Int): Seq[CoalescedPartitionSpec] = {
    val before = bytes.scanLeft(0L)(_ + _)
    def shareOf(partition: Int) = math.min(shares - 1, ((before(partition) + bytes(partition) / 2.0) * shares / before.last).toInt)
    val starts = bytes.indices.filter(partition => partition == 0 || shareOf(partition) != shareOf(partition - 1))
    starts.zip(starts.tail :+ bytes.length).map { case (from, to) => CoalescedPartitionSpec(from, to, before(to) - before(from)) }
  }

  /** The bytes that the busiest core reads, if each task goes to the first that is free. */
  private def time(tasks: Seq[CoalescedPartitionSpec], cores: Int): Double = {
    val loads = mutable.PriorityQueue(Seq.fill(cores)(0L): _*)(Ordering.Long.reverse)
    tasks.foreach(task => loads.enqueue(loads.dequeue() + task.dataSize.getOrElse(0L)))
    loads.max.toDouble
  }
}
