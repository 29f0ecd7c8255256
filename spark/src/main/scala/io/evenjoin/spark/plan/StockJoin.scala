package io.evenjoin.spark.plan

import io.evenjoin.spark.evidence.ShuffleSizes
import io.evenjoin.spark.plan.FallbackCode._
import io.evenjoin.spark.plan.JoinEligibility.clauseOf
import io.evenjoin.spark.shim.SinceSpark40.ArrowMap
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.catalyst.planning.{ExtractEquiJoinKeys, PhysicalOperation}
import org.apache.spark.sql.catalyst.plans.logical.{BROADCAST => _, _}
import org.apache.spark.sql.execution.adaptive.{BroadcastQueryStageExec, LogicalQueryStage}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}

/** What Spark's own plan would do with a join, or has done already. */
private[spark] object StockJoin extends JoinSelectionHelper with SQLConfHelper {

  def broadcast(join: Join): Option[Fallback] =
    if (canBuildBroadcastRight(join.joinType) && canBroadcastBySize(join.right, conf)) Some(BROADCAST.because("its right side is small enough to broadcast"))
    else if (canBuildBroadcastLeft(join.joinType) && canBroadcastBySize(join.left, conf)) Some(BROADCAST.because("its left side is small enough to broadcast"))
    else None

  /** Adaptive execution plans a join again after Spark has begun to exchange its sides. */
  def alreadyExchanged(join: Join): Option[Fallback] = join.children.collectFirst {
    case LogicalQueryStage(_, _: BroadcastQueryStageExec) => ALREADY_EXCHANGED.because("Spark has already broadcast a side")
    case side if ShuffleSizes.stageOf(side).nonEmpty => ALREADY_EXCHANGED.because("Spark has already shuffled a side")
  }

  def hasBucketedSide(join: Join): Boolean = join match {
    case ExtractEquiJoinKeys(_, leftKeys, rightKeys, _, _, left, right, _) =>
      conf.bucketingEnabled && (isBucketedBy(left, leftKeys) || isBucketedBy(right, rightKeys))
    case _ => false
  }

  private def isBucketedBy(side: LogicalPlan, keys: Seq[Expression]): Boolean = side match {
    case PhysicalOperation(_, _, table: LogicalRelation) =>
      val keyNames = table.output.filter((column: Attribute) => keys.exists(_.semanticEquals(column))).map(_.name)
      Some(table.relation).collect { case files: HadoopFsRelation => files.bucketSpec }.flatten.exists { buckets =>
        buckets.bucketColumnNames.toSet == keyNames.toSet
      }
    case _ => false
  }

  /**
   * Whether Spark's own plan may leave out some rows or values that ours evaluates, even if no side is empty.
   *
   * @param query has the join in it
   */
  def sparkMaySkipRows(join: Join, query: LogicalPlan): Boolean =
    Demand.FirstRows.isOn(join) || broadcast(join).nonEmpty || Seq(query, join).exists(streamedJoins(_).size > 1)

  /** Whether a limit above the join may not need the rows on which its condition fails. */
  def mayFailBeyondLimit(join: Join): Boolean =
    Demand.FirstRows.isOn(join) && streamedJoins(join).flatMap(clauseOf).exists(_.canFail)

  /** The plan's joins that a limit above it stops too, because Spark may stream their rows into it. */
  private def streamedJoins(plan: LogicalPlan): Seq[Join] =
    Seq(plan).collect { case join: Join => join } ++ streamedChildren(plan).flatMap(streamedJoins)

  /** The children whose rows an operator may stream. Any join may become a broadcast join, which streams one side. */
  private[plan] def streamedChildren(plan: LogicalPlan): Seq[LogicalPlan] = plan match {
    case _: Project | _: Filter | _: Join | _: Union | _: Generate | _: Offset | _: Sample | _: Expand => plan.children
    case _: DeserializeToObject | _: SerializeFromObject | _: MapElements | _: MapPartitions | _: TypedFilter => plan.children
    case _: MapInPandas | _: ArrowMap | _: ScriptTransformation | _: CollectMetrics => plan.children
    case coalesce: Repartition if !coalesce.shuffle => plan.children
    case stage: LogicalQueryStage => Seq(stage.logicalPlan)
    case _ => Nil
  }

  /** Overflow does not count here, or no chain of time windows on one key would be ours. */
  def mayFailOnUnmergedRows(join: Join): Boolean =
    TagReusedPartitioning.feedsMergeJoin(join) && !Demand.RepeatableValues.isOn(join) &&
      clauseOf(join).exists(_.refusesValues) && broadcast(UnbuiltScans.hiddenIn(join)).isEmpty

  /** The joins whose condition can fail, and which Spark's merge join would stop reading once its other side has ended. */
  def fallibleJoinsMergedBy(join: Join): Seq[Join] = {
    def streamed(side: LogicalPlan): Option[Join] = side match {
      case lower: Join => Some(lower)
      case _: Project | _: Filter | _: Generate => streamed(side.children.head)
      case _ => None
    }
    def isMerged(each: Join) = broadcast(UnbuiltScans.hiddenIn(each)).isEmpty
    join.children.flatMap(streamed).filter { lower =>
      TagReusedPartitioning.isTagged(lower) && clauseOf(lower).exists(_.canFail) && isMerged(lower) && isMerged(join)
    }
  }
}
