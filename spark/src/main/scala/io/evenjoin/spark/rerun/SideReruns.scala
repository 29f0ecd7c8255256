package io.evenjoin.spark.rerun

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.plan.TagSharedSides
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.{Determinism, MapOutputs}
import org.apache.spark.sql.catalyst.expressions.{CallMethodViaReflection, Expression}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.{ObjectConsumerExec, RDDScanExec, SampleExec}
import org.apache.spark.sql.execution.aggregate.BaseAggregateExec
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec
import scala.jdk.CollectionConverters._

/**
 * Finds the losses under a join's sides that no further attempt of the join can mend. Make it before the first attempt.
 *
 *  - A shuffle of values that are drawn anew each time has run again, and the query reads it outside the join too. That
 *    reader may have the old values. Spark's checksums tell whether they differ. Without those, we go by the plan.
 *  - The outputs of shuffles have no ages, so that `StaleShuffles` is blind. The join must then be planned anew.
 */
private[spark] final class SideReruns(join: JoinOperator) {

  private val isShared = join.logicalLink.exists(TagSharedSides.isKnownToShareRows)

  /** A shuffle that has not begun to run has had no other reader. */
  @volatile private var shared = begun

  def check(): Unit = {
    checkShared()
    if (!MapOutputs.areNamedByAttempt) StaleBroadcasts.requireNoLossWithoutAges(join)
  }

  /** The other use of a lower join's side may be this join's, and may come after that join has released its rows. */
  def checkBeforeRelease(): Unit = {
    // Taken first, so that no rerun falls between the check and this look.
    val read = begun
    check()
    StaleBroadcasts.nodes(join).collect { case lower: JoinOperator if lower ne join => lower.reruns }.foreach(_.checkShared())
    shared = read
  }

  private def begun: Seq[Shared] =
    if (isShared) StaleBroadcasts.shufflesRun(join).filterNot(hasOneReader).map(new Shared(_)) else Nil

  private def hasOneReader(shuffle: ShuffleExchangeExec): Boolean = planOf(shuffle).exists(_.exists(TagSharedSides.drawsForOneUse))

  private def planOf(shuffle: ShuffleExchangeExec): Option[LogicalPlan] =
    shuffle.find(_.logicalLink.nonEmpty).flatMap(_.logicalLink).map(ScannedFiles.withoutStages)

  private def checkShared(): Unit = if (shared.exists(_.mayHaveChanged))
    throw new EvenJoinException(
      ErrorCode.NOT_REPEATABLE,
      "A shuffle of a side that the query uses twice was lost, and its function that is not deterministic has run again.",
      "Run the query again. To rule this out, save that side to a table first.")

  private final class Shared(shuffle: ShuffleExchangeExec) {
    private val before = outputs.map(_.lastOption)

    /** A map task that was still running at first has run twice if it has two outputs. */
    def mayHaveChanged: Boolean = {
      val reruns = for ((now, old) <- outputs.zip(before); first <- old.orElse(now.headOption); last <- now.lastOption if first != last)
        yield first.checksum != last.checksum
      if (hasChecksums) reruns.contains(true) && (draws || callsFunction) else reruns.nonEmpty && draws
    }

    /** That of an empty output is 0 too. */
    private def hasChecksums: Boolean = outputs.flatten.exists(_.checksum != 0)

    private def outputs = MapOutputs.byMapper(shuffle.shuffleDependency).asScala.toList.map(_.asScala.toList)

    /** In its own map tasks. Other shuffles may differ harmlessly, as a sum of doubles does in its last digits. */
    private def callsFunction: Boolean = !aggregatesInAnyOrder && shuffle.exists {
      case _: ObjectConsumerExec | _: RDDScanExec => true
      case node => node.expressions.exists(Expressions.callsUdf)
    }

    private def aggregatesInAnyOrder: Boolean =
      shuffle.exists(_.isInstanceOf[BaseAggregateExec]) && !Determinism.keepsOrder(shuffle.shuffleDependency.rdd)

    private def draws: Boolean = (goesByPosition && !Determinism.keepsOrder(shuffle.shuffleDependency.rdd)) ||
      planOf(shuffle).exists(_.exists(_.expressions.exists(hasNoSeed)))

    /** Spark's own random values and ids come out the same, but only for rows that come in the same order. */
    private def goesByPosition: Boolean =
      shuffle.exists(node => node.isInstanceOf[SampleExec] || node.expressions.exists(_.exists(part => part.stateful && !part.deterministic)))

    private def hasNoSeed(expression: Expression): Boolean = expression.exists { part =>
      !part.deterministic && (part.isInstanceOf[CallMethodViaReflection] || Expressions.callsUdf(part))
    }
  }
}
