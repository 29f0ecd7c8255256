package io.evenjoin.spark.operator

import io.evenjoin.core.batch.Both
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.settings.Setting
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.catalyst.planning.{ExtractEquiJoinKeys, PhysicalOperation}
import org.apache.spark.sql.catalyst.plans.logical.{CollectMetrics, Join, LogicalPlan, NO_BROADCAST_AND_REPLICATION}
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE, JOIN}
import org.apache.spark.sql.execution.adaptive.{BroadcastQueryStageExec, LogicalQueryStage, ShuffleQueryStageExec}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.exchange.ENSURE_REQUIREMENTS

/** Decides whose join it is. Ours is any that Spark would shuffle both sides of, and that is large. */
object JoinPolicy extends JoinSelectionHelper with SQLConfHelper {

  /** A side that has been joined or aggregated is taken to be this many times smaller than what it read. */
  private val Shrinkage = 16

  /** Why the join stays Spark's, if it does. */
  def objection(join: Join): Option[String] = objectionUnderOurWrite(join).orElse(unrepeatable(join))

  /** The same, for a join that our write runs. That can start over, so its sides need not be repeatable. */
  def objectionUnderOurWrite(join: Join): Option[String] = impossible(join).orElse(unwanted(join)).orElse(underWay(join))

  /** Whether nothing but our own judgement of its sides stands against it. */
  def permits(join: Join): Boolean = objectionUnderOurWrite(join).forall(sparkDoesBetter(join).contains)

  private def impossible(join: Join): Option[String] = {
    if (join.isStreaming) Some("it is a streaming join")
    else if (EvenJoinNode.typeOf(join.joinType).isEmpty) Some("evenjoin has no such type of join")
    else if (!join.condition.forall(_.deterministic)) Some("its condition is not deterministic")
    else if (!clauseOf(join).exists(_.hasKeys)) Some("it has no equality between its sides")
    else if (callsUdfUntilFirstMatch(join)) Some("its condition calls a UDF, which may fail after a row's first match")
    else if (mustKeepMatchesTogether(join)) Some("a row's matches must stay in one task")
    else if (join.exists(_.isInstanceOf[CollectMetrics])) Some("a side is observed, and evenjoin would read it twice")
    else if (RandomSplits.lieAbove(join)) Some("randomSplit needs the same partitions from each run")
    else None
  }

  private def clauseOf(join: Join): Option[OnClause] =
    join.condition.map(new OnClause(_, new Both(Expressions.list(join.left.output), Expressions.list(join.right.output))))

  /** We try a row's partners in another order than Spark, and cannot defer the errors of a UDF. */
  private def callsUdfUntilFirstMatch(join: Join): Boolean =
    EvenJoinNode.typeOf(join.joinType).exists(!_.emitsPairs) && clauseOf(join).exists(_.callsUdf)

  /** MERGE looks within each task for a target row that matched twice, and would miss one that is in two tiles. */
  private def mustKeepMatchesTogether(join: Join): Boolean =
    (join.hint.leftHint ++ join.hint.rightHint).exists(_.strategy.contains(NO_BROADCAST_AND_REPLICATION))

  /** One process loses no executor. With the hint, the user accepts that losing one may fail the query. */
  private def unrepeatable(join: Join): Option[String] =
    if (SparkSession.active.sparkContext.isLocal || hints(join).contains(EvenJoinHint.Ours.name)) None
    else
      join.condition.flatMap(Repeatability.doubt(join.children, _)).map { part =>
        s"a side may have other rows if a lost executor's work is done again, because of $part; the hint EVENJOIN takes that risk"
      }

  /** A hint outranks the setting, and the setting outranks our own judgement. */
  private def unwanted(join: Join): Option[String] = hints(join) match {
    case names if names.contains(EvenJoinHint.Ours.name) => None
    case name +: _ => Some(s"it has the hint $name")
    case _ if EarlyStops.lieAbove(join) && clauseOf(join).exists(_.canFail) =>
      Some("its condition may fail on rows that a limit above it does not need")
    case _ =>
      Setting.MODE.choice(conf, "auto", "always", "never") match {
        case "always" => None
        case "never" => Some(s"${Setting.MODE.key} is never")
        case _ => sparkDoesBetter(join)
      }
  }

  /** The user's. Those that adaptive execution leaves itself cannot be written in a query, and have no alias. */
  private def hints(join: Join): Seq[String] = (join.hint.leftHint ++ join.hint.rightHint).toSeq.flatMap {
    case preference: EvenJoinHint => Some(preference.name)
    case sparks => sparks.strategy.filter(_.hintAliases.nonEmpty).map(_.displayName)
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

  /** Without column statistics Spark takes a join to be as large as its sides multiplied. */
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

  /** Adaptive execution plans a join again after it has begun to move its sides. */
  private def underWay(join: Join): Option[String] = join.children.collectFirst {
    case LogicalQueryStage(_, _: BroadcastQueryStageExec) => "Spark has already broadcast a side"
    case LogicalQueryStage(_, stage: ShuffleQueryStageExec) if stage.shuffle.shuffleOrigin == ENSURE_REQUIREMENTS =>
      "Spark has already shuffled a side"
  }
}
