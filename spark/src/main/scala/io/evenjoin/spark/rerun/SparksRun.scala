package io.evenjoin.spark.rerun

import io.evenjoin.core.error.ErrorCode
import io.evenjoin.spark.failure.JobFailures
import io.evenjoin.spark.plan.{StockJoin, TagSharedSides, WithoutOurJoins}
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.{FixedPointRules, SessionScope}
import org.apache.spark.internal.Logging
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{Alias, Literal}
import org.apache.spark.sql.catalyst.optimizer.{PropagateEmptyRelation, PushDownLeftSemiAntiJoin, PushLeftSemiLeftAntiThroughJoin}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LocalRelation, LogicalPlan, Project, Repartition}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.exchange.{BroadcastExchangeLike, ShuffleExchangeExec}
import scala.concurrent.Await
import scala.concurrent.duration.Duration
import scala.util.control.NonFatal

/**
 * Lets Spark's own joins run a plan on which ours has met a bad value, before any row was released. We read all of both
 * sides and test all pairs, and Spark often does less. Which values it skips follows from its generated code, so only
 * its own run can tell.
 *
 * {{{
 *   our join --+-- no error ----------------------------------------------------------------> our rows
 *              +-- an expression fails --+-- Spark would evaluate it too -------------------> the error
 *                                        +-- a limit, a broadcast, a chain, an empty side --> Spark's rows, or its error
 * }}}
 */
private[spark] object SparksRun extends Logging {
  private val MovesOfSemiJoins = Seq(PushDownLeftSemiAntiJoin, PushLeftSemiLeftAntiThroughJoin)

  /** Whether Spark may compute the join's sides anew. Not if the rest of the query counts on seeing the same rows. */
  def mayReplace(join: Join): Boolean = !TagSharedSides.mayShareRows(join)

  /**
   * Spark's plan for the query, or else throws the failure again.
   *
   * @param join ours, in that query
   */
  def after(failure: Throwable, spark: SparkSession, query: LogicalPlan, join: Join): SparkPlan = SessionScope.run(spark) {
    if (!isOfExpression(failure)) throw failure
    val empty = join.children.map(ScannedFiles.withoutStages).filter(isEmpty(spark, _))
    val whole = ScannedFiles.withoutStages(query)
    // A semi or anti join is kept under its write, where Spark would first move it below an aggregate or a window.
    val moved = FixedPointRules("Move semi joins", spark.sessionState.conf.optimizerMaxIterations, MovesOfSemiJoins).execute(whole)
    if (empty.isEmpty && moved.fastEquals(whole) && !StockJoin.sparkMaySkipRows(join, query)) throw failure
    logWarning(s"Spark runs the join again, with its own skew, as it may skip the value that failed: ${JobFailures.gist(failure)}")
    // Spark has shuffled a side by the time that it drops the join, so an overwrite finds it read.
    def shuffled = Repartition(spark.sessionState.conf.numShufflePartitions, shuffle = true, whole)
    planned(spark, if (empty.isEmpty) moved else PropagateEmptyRelation(shuffled.transformDown {
      case side if empty.contains(side) => LocalRelation(side.output)
    }))
  }

  /** The same for a query whose rows go to Spark's operators. After [[StaleBroadcasts]] it is only planned anew. */
  def orAnewAfter(failure: Throwable, spark: SparkSession, query: LogicalPlan, join: Join): SparkPlan =
    if (StaleBroadcasts.caused(failure)) anew(spark, query) else started(spark, after(failure, spark, query, join))

  def anew(spark: SparkSession, query: LogicalPlan): SparkPlan = started(spark, NewPlan.of(spark, ScannedFiles.withoutStages(query)))

  private def started(spark: SparkSession, planned: => SparkPlan): SparkPlan = SessionScope.run(spark) {
    val plan = planned
    runStages(plan)
    plan
  }

  /** Does what adaptive execution would have done by now. An overwrite of Spark's deletes its old files next. */
  private def runStages(plan: SparkPlan): Unit = plan match {
    case shuffle: ShuffleExchangeExec => Await.result(shuffle.mapOutputStatisticsFuture, Duration.Inf): Unit
    case broadcast: BroadcastExchangeLike => broadcast.executeBroadcast[Any](): Unit
    case _ => plan.children.foreach(runStages)
  }

  /** Throws if such a plan has lost a shuffle, where nothing shows whether that has done harm. */
  def requireNoUnseenLoss(plan: SparkPlan): Unit = StaleBroadcasts.requireNoUnseenLoss(plan)

  def isOfExpression(failure: Throwable): Boolean = JobFailures.of(failure).code == ErrorCode.BAD_CONDITION

  /** Adaptive execution drops a side once the other has proved empty, if it has not failed by then. We do not race. */
  private def isEmpty(spark: SparkSession, side: LogicalPlan): Boolean = spark.sessionState.conf.adaptiveExecutionEnabled && {
    try planned(spark, Project(Seq(Alias(Literal(1), "any")()), side)).executeTake(1).isEmpty
    catch {
      case NonFatal(failure) if isOfExpression(failure) => false
    }
  }

  private def planned(spark: SparkSession, plan: LogicalPlan): SparkPlan = WithoutOurJoins(NewPlan.of(spark, plan))
}
