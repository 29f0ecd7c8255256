package io.evenjoin.spark.plan

import io.evenjoin.spark.evidence.{Evidence, ShuffleSizes, TableSamples}
import io.evenjoin.spark.execution.ClusterSize
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.settings.Setting
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, Literal}
import org.apache.spark.sql.catalyst.optimizer.JoinSelectionHelper
import org.apache.spark.sql.catalyst.planning.{ExtractEquiJoinKeys, PhysicalOperation}
import org.apache.spark.sql.catalyst.plans.{LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Generate, Join, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.execution.adaptive.{BroadcastQueryStageExec, LogicalQueryStage}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import scala.collection.compat._

/**
 * Decides whether a join runs on our operator, and why. Unless a hint or the mode setting says otherwise, it takes a
 * join for one of two reasons, and leaves Spark's plan for any other exactly as it is:
 *
 * {{{
 *   it is under our write, and is large ------------------------------------------+
 *                                                                                 +--> ours
 *   before the join starts:      TableSamples --+-- evidence of a skewed key, ----+
 *   once Spark has shuffled it:  ShuffleSizes --+   or of a large product
 * }}}
 */
object JoinPolicy extends JoinSelectionHelper with SQLConfHelper {
  import JoinEligibility.{clauseOf, emitsPairs, unsupported}

  /** Left: why the join is Spark's. Right: why it is ours. */
  type Decision = Either[String, String]

  /** A product is large if it has this many pairs for each input row. */
  private val LargeProduct = 4

  /**
   * The same for a join that Spark would broadcast. It is higher because we would add a shuffle that Spark does not
   * need.
   */
  private val LargeProductOfBroadcast = 64

  private val MinCoresForRepeatedTries = 16

  private[spark] val AsWritten = "it is large, and its rows must have the positions that evenjoin's write gives them"

  private val Kept = TreeNodeTag[String]("evenjoin.kept")

  /** Keeps a join ours when it is planned again, whatever has become known of its sides by then. */
  def keep(join: Join, reason: String): Unit = join.setTagValue(Kept, reason)

  private def kept(join: Join): Option[Decision] = join.getTagValue(Kept).filterNot(_ => WithoutOurJoins.isBeingPlanned).map(Right(_))

  /** None if the join's size and skew must decide. */
  private def settled(join: Join): Option[Decision] = kept(join).orElse(decidedByUser(join) match {
    case refused @ Some(Left(_)) => refused
    case _ if TagSharedSides.sharesBroadcast(join) => Some(Left("the query uses its small side twice, and Spark broadcasts that once"))
    case None if TagNumberedRows.isTagged(join) =>
      broadcast(join).map(small => Left(s"$small, and a value above it depends on the positions of its rows"))
    case forced => forced
  })

  /** For a join whose rows go to Spark's operators. */
  def underSparksOperators(join: Join): Decision = settled(join).getOrElse {
    // The same rows may be written too, and must then get the same values. So both decisions must be the same.
    if (TagNumberedRows.hasRepeatableValues(join)) bySizeOrEvidence(join, AsWritten)
    else if (TagLimitedPlans.isTagged(join)) Left("a limit above it may need only its first rows")
    else if (DeferredColumns.leavesFallible(join)) Left("Spark's broadcast join computes a column that may fail only where it is used")
    else if (fallibleJoinsMergedBy(join).exists(underSparksOperators(_).isRight))
      Right("it must be able to skip an error of evenjoin's join below it, as a merge join would")
    else if (isLargeUnderWrite(join)) Right("it is large, and its statement ends in evenjoin's write")
    else evidence(join)(found => heavyKey(join, found).map(Right(_)).orElse(productOnEveryCore(join, found)))
      .orElse(hotKeyUnderBand(join).map(Right(_)))
      .getOrElse(Left(broadcast(join).getOrElse("nothing shows a skewed key or a large product")))
  }

  /** For a join that would feed our write, whatever kind of write that is. */
  def underOurWrite(join: Join): Decision = settled(join).getOrElse(bySizeOrEvidence(join, "it feeds evenjoin's write and is large"))

  /**
   * Whether a write anywhere above the join should have our writer and commit, whoever runs the join. It rests on the bytes
   * of the tables, so that no estimate of a filter or of a lower join can take the commit away.
   */
  def earnsOurWrite(join: Join): Boolean = {
    def isDeclined = unsupported(join).nonEmpty || mode == "never" || hints(join).contains(EvenJoinHint.Disable.name)
    (mayTake(join) || !isDeclined) &&
      (WholeStatements.mustBeCommitted || JoinSizes.storedBytes(join) >= minBytes || underOurWrite(join).isRight)
  }

  private def bySizeOrEvidence(join: Join, ifLarge: String): Decision =
    alreadyExchanged(join).orElse(tooSmallToWrite(join)).toLeft(ifLarge).left.flatMap { small =>
      evidence(join)(found => heavyKey(join, found).orElse(largeProduct(join, found))).toRight(small)
    }

  /**
   * Why an aggregate over the join should be computed without its pairs, if it should. That pays only if they are many.
   * A shared side must stay as it is, or it would be computed once for each use. Nor can an aggregate under the join
   * skip the bad values that Spark's join would.
   */
  def reasonToAggregateFirst(join: Join): Option[String] =
    decidedByUser(join).fold(evidence(join)(largeProduct(join, _)))(_.toOption)
      .filterNot(_ => TagSharedSides.hasSharedSide(join) || DeferredColumns.leavesFallible(join) || fallibleJoinsMergedBy(join).nonEmpty)

  /**
   * Whether Spark's own plan may leave out some rows or values that ours evaluates, even if no side is empty.
   *
   * @param query has the join in it
   */
  private[spark] def sparkMaySkipRows(join: Join, query: LogicalPlan): Boolean =
    TagLimitedPlans.isTagged(join) || broadcast(join).nonEmpty || Seq(query, join).exists(TagLimitedPlans.streamedJoins(_).size > 1)

  /** Whether a limit above the join may not need the rows on which its condition fails. */
  private[spark] def mayFailBeyondLimit(join: Join): Boolean =
    TagLimitedPlans.isTagged(join) && TagLimitedPlans.streamedJoins(join).flatMap(clauseOf).exists(_.canFail)

  /** The joins whose condition can fail, and which Spark's merge join would stop reading once its other side has ended. */
  private def fallibleJoinsMergedBy(join: Join): Seq[Join] = {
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

  /** None under the mode auto, for a join that we could run. A hint overrides the mode. */
  private def decidedByUser(join: Join): Option[Decision] = unsupported(join).map(Left(_)).orElse {
    def forced(why: String) = Some(alreadyExchanged(join).toLeft(why))
    hints(join) match {
      case names if names.contains(EvenJoinHint.Enable.name) => forced(s"it has the hint ${EvenJoinHint.Enable.name}")
      case name +: _ => Some(Left(s"it has the hint $name"))
      case _ if mayFailBeyondLimit(join) && !TagNumberedRows.hasRepeatableValues(join) =>
        Some(Left("its condition, or that of a join below it, may fail on rows that a limit above it does not need"))
      case _ =>
        mode match {
          case "always" => forced(s"${Setting.MODE.key} is always")
          case "never" => Some(Left(s"${Setting.MODE.key} is never"))
          case _ => Option.when(mayFailOnUnmergedRows(join))(Left("its condition may fail on rows that a merge join above it does not need"))
        }
    }
  }

  private def mode: String = Setting.MODE.choice(conf, "auto", "always", "never")

  /** Overflow does not count here, or no chain of time windows on one key would be ours. */
  private def mayFailOnUnmergedRows(join: Join): Boolean =
    TagReusedPartitioning.feedsMergeJoin(join) && !TagNumberedRows.hasRepeatableValues(join) &&
      clauseOf(join).exists(_.refusesValues) && broadcast(UnbuiltScans.hiddenIn(join)).isEmpty

  /**
   * The user's hints. Those that adaptive execution adds cannot be written in a query, and have no
   * alias.
   */
  private def hints(join: Join): Seq[String] = (join.hint.leftHint ++ join.hint.rightHint).toSeq.flatMap {
    case ours: EvenJoinHint => Some(ours.name)
    case other => other.strategy.filter(_.hintAliases.nonEmpty).map(_.displayName)
  }

  /**
   * Applies `finding` to the best evidence that there is now: Spark's shuffle if it has begun one, and otherwise a
   * sample.
   */
  private def evidence[A](join: Join)(finding: Evidence => Option[A]): Option[A] = {
    // Under adaptive execution, the shuffle will show a key that is hot in one side alone at no cost.
    def sampled = TableSamples.evidence(join, conf.adaptiveExecutionEnabled || broadcast(join).nonEmpty, _.couldReach(minPairs))
    (if (alreadyExchanged(join).isEmpty) sampled else ShuffleSizes.evidence(join)).flatMap(finding)
  }

  private def heavyKey(join: Join, evidence: Evidence): Option[String] = {
    def skewed = evidence.skewedKey(minPairs, cores(join), pairsCount(join))
    evidence.keyWithLargeProduct(minPairs, productFactor(join)).filter(_ => pairsCount(join))
      .orElse(if (broadcast(join).isEmpty) skewed else None)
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
      Either.cond(!TagReusedPartitioning.isTagged(join), product, "an operator above it needs its rows partitioned by the key")
    }

  /**
   * The cores at the join's first evaluation. The decision must stay the same in later ones, although executors have
   * come or gone.
   */
  private[spark] def cores(join: Join): Long = Some(Setting.CORES.number(conf)).filter(_ > 0).getOrElse {
    ClusterSize.firstSeen(SparkSession.active.sparkContext, ("policy", fingerprint(join))).cores.toLong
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

  private def broadcast(join: Join): Option[String] =
    if (canBuildBroadcastRight(join.joinType) && canBroadcastBySize(join.right, conf)) Some("its right side is small enough to broadcast")
    else if (canBuildBroadcastLeft(join.joinType) && canBroadcastBySize(join.left, conf)) Some("its left side is small enough to broadcast")
    else None

  private def minBytes: Long = Setting.MIN_JOIN_BYTES.number(conf)

  private def isLarge(join: Join): Boolean = join.children.map(JoinSizes.likelyBytes).sum >= minBytes

  private def tooSmallToWrite(join: Join): Option[String] = broadcast(join).filterNot(_ => writesAllOfOneTable(join)).orElse {
    if (!isLarge(join)) Some(s"its sides have under $minBytes bytes (${Setting.MIN_JOIN_BYTES.key})")
    else Option.when(!WholeStatements.areTaken && hasBucketedSide(join))("a side is already bucketed by the key")
  }

  /**
   * A value that depends on a row's position must be the same in a query without the write. And if the rows are grouped by the key,
   * their further shuffle costs all that our join saves, unless it is skewed.
   */
  private def isLargeUnderWrite(join: Join): Boolean =
    WholeStatements.hasWriteAbove(join) && !TagNumberedRows.isAnywhereBelow(join) && !TagReusedPartitioning.isGroupedByKey(join) &&
      alreadyExchanged(join).orElse(broadcast(join)).isEmpty && isLarge(join)

  /**
   * Whether a broadcast join keeps every row of its large side, so that there is much to write. An inner join may keep
   * few, and Spark's would then be hard to beat. A lookup over another join leaves the write to that one.
   */
  private def writesAllOfOneTable(join: Join): Boolean =
    (join.joinType == LeftOuter || join.joinType == RightOuter) && !join.children.exists(_.containsPattern(JOIN))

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
    case side if ShuffleSizes.stageOf(side).nonEmpty => "Spark has already shuffled a side"
  }
}
