package io.evenjoin.spark.plan

import io.evenjoin.spark.evidence.TableSamples
import io.evenjoin.spark.execution.ClusterSize
import io.evenjoin.spark.plan.FallbackCode._
import io.evenjoin.spark.plan.JoinEligibility.{clauseOf, unsupported}
import io.evenjoin.spark.plan.StockJoin.{broadcast, fallibleJoinsMergedBy}
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.settings.Setting
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.Literal
import org.apache.spark.sql.catalyst.plans.logical.Join
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.datasources.LogicalRelation

/**
 * Decides whether a join runs on our operator, and why. It asks three questions in turn: is it legal ([[JoinEligibility]]),
 * did the user ask ([[UserChoice]]), and does it pay ([[Benefit]]). Spark's plan for any other join stays exactly as it is.
 */
object JoinPolicy extends SQLConfHelper {

  /** Left: why the join is Spark's. Right: why it is ours. */
  type Decision = Either[Fallback, String]

  private[spark] val AsWritten = "it is large, and its rows must have the positions that evenjoin's write gives them"

  private val Kept = TreeNodeTag[String]("evenjoin.kept")

  /** Keeps a join ours when it is planned again, whatever has become known of its sides by then. */
  def keep(join: Join, reason: String): Unit = join.setTagValue(Kept, reason)

  private def kept(join: Join): Option[Decision] = join.getTagValue(Kept).filterNot(_ => WithoutOurJoins.isBeingPlanned).map(Right(_))

  /** None if the join's size and skew must decide. */
  private def settled(join: Join): Option[Decision] = kept(join).orElse(decidedByUser(join) match {
    case refused @ Some(Left(_)) => refused
    case _ if TagSharedSides.sharesBroadcast(join) =>
      Some(Left(SHARED_SIDE.because("the query uses its small side twice, and Spark broadcasts that once")))
    case _ if TagPickedRows.isTagged(join) =>
      Some(Left(PICKED_TWICE.because("an operator above it picks among rows that tie, and its other use must pick the same")))
    case None if Demand.Positions.isOn(join) =>
      broadcast(join).map(small => Left(ROW_POSITIONS.because(s"${small.why}, and a value above it depends on the positions of its rows")))
    case forced => forced
  })

  private def decidedByUser(join: Join): Option[Decision] = unsupported(join).map(Left(_)).orElse(UserChoice.of(join))

  /** The other use may read the side's shuffle after the join has ended. Only a checksum in Spark's own would see a change. */
  private def sharesUncheckedSide(join: Join): Option[Decision] =
    if (OtherExtensions.areInActiveSession && kept(join).isEmpty && mayTake(join) && TagSharedSides.isKnownToShareRows(join))
      Some(Left(SHARED_SIDE.because("the query uses a side twice, and another extension may shuffle it")))
    else None

  /** For a join whose rows go to Spark's operators. */
  def underSparksOperators(join: Join): Decision = sharesUncheckedSide(join).orElse(settled(join)).getOrElse {
    // The same rows may be written too, and must then get the same values. So both decisions must be the same.
    if (Demand.RepeatableValues.isOn(join)) Benefit.bySizeOrEvidence(join, AsWritten)
    else if (Demand.FirstRows.isOn(join)) Left(UNDER_LIMIT.because("a limit above it may need only its first rows"))
    else if (DeferredColumns.leavesFallible(join))
      Left(SKIPPED_ERRORS.because("Spark's broadcast join computes a column that may fail only where it is used"))
    else if (fallibleJoinsMergedBy(join).exists(underSparksOperators(_).isRight))
      Right("it must be able to skip an error of evenjoin's join below it, as a merge join would")
    else Benefit.underSparksOperators(join)
  }

  /** For a join that would feed our write, whatever kind of write that is. */
  def underOurWrite(join: Join): Decision = settled(join).getOrElse(Benefit.bySizeOrEvidence(join, "it feeds evenjoin's write and is large"))

  /** Whether such a join is still ours if its rows pass through broadcast joins on their way to the write. */
  def staysOursUnderLookups(join: Join): Boolean = settled(join).getOrElse(Benefit.bySizeOrEvidence(join, "", hasLookups = true)).isRight

  /**
   * Whether a write anywhere above the join should have our writer and commit, whoever runs the join. It rests on the bytes
   * of the tables, so that no estimate of a filter or of a lower join can take the commit away.
   */
  def earnsOurWrite(join: Join): Boolean = {
    def isDeclined = unsupported(join).nonEmpty || UserChoice.turnsUsOff(join)
    (mayTake(join) || !isDeclined) &&
      (WholeStatements.mustBeCommitted || JoinSizes.storedBytes(join) >= Benefit.minBytes || underOurWrite(join).isRight)
  }

  /**
   * Why an aggregate over the join should be computed without its pairs, if it should. That pays only if they are many.
   * A shared side must stay as it is, or it would be computed once for each use. Nor can an aggregate under the join
   * skip the bad values that Spark's join would.
   */
  def reasonToAggregateFirst(join: Join): Option[String] =
    decidedByUser(join).fold(Benefit.largeProduct(join))(_.toOption)
      .filterNot(_ => TagPickedRows.isTagged(join))
      .filterNot(_ => TagSharedSides.hasSharedSide(join) || DeferredColumns.leavesFallible(join) || fallibleJoinsMergedBy(join).nonEmpty)

  /** A hash that is the same in every evaluation of a join, whatever its columns' ids and whichever stages have run. */
  private[spark] def fingerprint(join: Join): Int = {
    val plan = ScannedFiles.withoutStages(join)
    val sizes = plan.collect { case table: LogicalRelation => table.relation.sizeInBytes }
    val literals = plan.flatMap(_.expressions.flatMap(_.collect { case literal: Literal => literal.hashCode }))
    (join.joinType.sql, join.output.map(_.name), sizes, literals).hashCode
  }

  /** What the plan says of a join whose condition no band narrows. */
  def everyPairNotice(join: Join): Option[String] = clauseOf(join).filter(_.testsEveryPair).map { _ =>
    val pairs = TableSamples.evidence(join, onlyProducts = false, _ => true).filter(_.pairs > 0)
    "testing every pair of equal keys" + pairs.fold("")(found => s" (about ${found.roundedPairs})")
  }

  /** Whether evidence could make the join ours: the operator can run it, and the user has not said otherwise. */
  def mayTake(join: Join): Boolean = decidedByUser(join).forall(_.isRight)

  /**
   * The cores at the join's first evaluation. The decision must stay the same in later ones, although executors have
   * come or gone.
   */
  private[spark] def cores(join: Join): Long = Some(Setting.CORES.number(conf)).filter(_ > 0).getOrElse {
    ClusterSize.firstSeen(SparkSession.active.sparkContext, ("policy", fingerprint(join))).cores.toLong
  }
}
