package io.evenjoin.spark.operator

import io.evenjoin.core.batch.Both
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.{CatalystRules, Determinism}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.catalyst.planning.{ExtractEquiJoinKeys, PhysicalOperation}
import org.apache.spark.sql.catalyst.plans.logical.{CollectMetrics, Join, LogicalPlan, MapInArrow, MapInPandas, NO_BROADCAST_AND_REPLICATION}
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE, JOIN}
import org.apache.spark.sql.execution.{ExternalRDD, LogicalRDD}
import org.apache.spark.sql.execution.adaptive.{BroadcastQueryStageExec, LogicalQueryStage, ShuffleQueryStageExec, TableCacheQueryStageExec}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.exchange.ENSURE_REQUIREMENTS

/**
 * Decides whether a join runs on our operator or falls back to Spark. We take the large joins of
 * which Spark would shuffle both sides.
 */
object JoinPolicy extends JoinSelectionHelper with SQLConfHelper {

  /**
   * A side that has been joined or aggregated is assumed to be this many times smaller than what it
   * read.
   */
  private val Shrinkage = 16

  /** Why the join falls back to Spark, if it does. */
  def fallbackReason(join: Join): Option[String] = fallbackReasonUnderOurWrite(join)

  /** The same, for a join that our write runs. */
  def fallbackReasonUnderOurWrite(join: Join): Option[String] =
    unsupported(join).orElse(disabled(join)).orElse(alreadyExchanged(join))

  /** Why our operator cannot run the join, if it cannot. */
  def unsupported(join: Join): Option[String] = {
    if (join.isStreaming) Some("it is a streaming join")
    else if (JoinTypes.of(join.joinType).isEmpty) Some("evenjoin has no such type of join")
    else if (!join.condition.forall(_.deterministic)) Some("its condition is not deterministic")
    else if (!clauseOf(join).exists(_.hasKeys)) Some("it has no equality between its sides")
    else if (callsUdfUntilFirstMatch(join)) Some("its condition calls a UDF, which may fail after a row's first match")
    else if (mustKeepMatchesTogether(join)) Some("a row's matches must stay in one task")
    else if (join.exists(_.isInstanceOf[CollectMetrics])) Some("a side is observed, and evenjoin may have to compute it again")
    else if (hasBarrier(join)) Some("a side runs as a barrier stage, whose tasks evenjoin could not place one by one")
    else if (TagRandomSplits.isTagged(join)) Some("randomSplit needs the same partitions from each run")
    else None
  }

  private def clauseOf(join: Join): Option[OnClause] =
    join.condition.map(new OnClause(_, new Both(Expressions.list(join.left.output), Expressions.list(join.right.output))))

  /**
   * We try a row's matches in another order than Spark, and [[ErrorCheck]] cannot replay the errors
   * of a UDF.
   */
  private def callsUdfUntilFirstMatch(join: Join): Boolean =
    JoinTypes.of(join.joinType).exists(!_.emitsPairs) && clauseOf(join).exists(_.callsUdf)

  private def hasBarrier(plan: LogicalPlan): Boolean = plan.exists {
    case batches: MapInArrow => batches.isBarrier
    case frames: MapInPandas => frames.isBarrier
    case rows: LogicalRDD => Determinism.isBarrier(rows.rdd)
    case objects: ExternalRDD[_] => Determinism.isBarrier(objects.rdd)
    case cached: InMemoryRelation => hasBarrier(CatalystRules.cachedPlan(cached))
    case stage: LogicalQueryStage => stage.physicalPlan.isInstanceOf[TableCacheQueryStageExec] && hasBarrier(stage.logicalPlan)
    case _ => false
  }

  /** MERGE looks within each task for a target row that matched twice, and would miss one that is in two tiles. */
  private def mustKeepMatchesTogether(join: Join): Boolean =
    (join.hint.leftHint ++ join.hint.rightHint).exists(_.strategy.contains(NO_BROADCAST_AND_REPLICATION))

  /** A hint overrides the mode setting, which overrides our cost rules. */
  private def disabled(join: Join): Option[String] = hints(join) match {
    case names if names.contains(EvenJoinHint.Enable.name) => None
    case name +: _ => Some(s"it has the hint $name")
    case _ if TagLimitedPlans.isTagged(join) && clauseOf(join).exists(_.canFail) =>
      Some("its condition may fail on rows that a limit above it does not need")
    case _ =>
      Setting.MODE.choice(conf, "auto", "always", "never") match {
        case "always" => None
        case "never" => Some(s"${Setting.MODE.key} is never")
        case _ => sparkDoesBetter(join)
      }
  }

  /**
   * The user's hints. Those that adaptive execution adds cannot be written in a query, and have no
   * alias.
   */
  private def hints(join: Join): Seq[String] = (join.hint.leftHint ++ join.hint.rightHint).toSeq.flatMap {
    case ours: EvenJoinHint => Some(ours.name)
    case other => other.strategy.filter(_.hintAliases.nonEmpty).map(_.displayName)
  }

  private def sparkDoesBetter(join: Join): Option[String] = {
    val minBytes = Setting.MIN_JOIN_BYTES.number(conf)
    if (canBuildBroadcastRight(join.joinType) && canBroadcastBySize(join.right, conf))
      Some("its right side is small enough to broadcast")
    else if (canBuildBroadcastLeft(join.joinType) && canBroadcastBySize(join.left, conf))
      Some("its left side is small enough to broadcast")
    else if (join.children.map(likelyBytes).sum < minBytes)
      Some(s"its sides have under $minBytes bytes (${Setting.MIN_JOIN_BYTES.key})")
    else if (hasBucketedSide(join)) Some("a side is already bucketed by the key")
    else None
  }

  private def likelyBytes(side: LogicalPlan): BigInt =
    if (side.containsAnyPattern(JOIN, AGGREGATE)) bytesRead(side) / Shrinkage else bytesRead(side)

  /** Caps Spark's estimate, which without column statistics is the product of a join's sides. */
  private def bytesRead(plan: LogicalPlan): BigInt =
    if (plan.children.isEmpty) plan.stats.sizeInBytes else plan.stats.sizeInBytes.min(plan.children.map(bytesRead).sum)

  private def hasBucketedSide(join: Join): Boolean = join match {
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

  /** Adaptive execution plans a join again after Spark has begun to exchange its sides. */
  private def alreadyExchanged(join: Join): Option[String] = join.children.collectFirst {
    case LogicalQueryStage(_, _: BroadcastQueryStageExec) => "Spark has already broadcast a side"
    case LogicalQueryStage(_, stage: ShuffleQueryStageExec) if stage.shuffle.shuffleOrigin == ENSURE_REQUIREMENTS =>
      "Spark has already shuffled a side"
  }
}
