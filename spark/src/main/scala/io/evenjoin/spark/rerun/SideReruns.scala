package io.evenjoin.spark.rerun

import io.evenjoin.spark.plan.{OtherExtensions, TagSharedSides}
import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.sql.execution.{SparkPlan, SubqueryExec}
import org.apache.spark.sql.execution.exchange.BroadcastExchangeLike

/**
 * Finds the losses under a join's sides that no further attempt of the join can mend.
 *
 *  - A shuffle that the query reads outside the join too has run again, and has other rows. That reader may have the old
 *    ones. It may also come after the join has ended, so from the join's start such a map task fails by itself.
 *  - The other reader is a broadcast or a subquery under the join. It keeps the old rows, so the join must be planned anew.
 *  - The outputs of shuffles have no ages, so that `StaleShuffles` is blind, or they are another engine's. The join must
 *    then be planned anew.
 */
private[spark] final class SideReruns(join: JoinOperator) {

  private val shared: Seq[MapChecksums] = if (join.logicalLink.exists(TagSharedSides.isKnownToShareRows)) shufflesOf(join) else Nil

  def check(): Unit = {
    // The other use of a lower join's side may be this join's.
    if (StaleBroadcasts.nodes(join).collect { case each: JoinOperator => each.reruns.shared }.flatten.exists(_.freeze()))
      throw MapChecksums.changed()
    if (alsoCollected.exists(_.freeze())) throw StaleBroadcasts.lossUnderResult
    StaleBroadcasts.nodes(join).collect { case scan: CheckCachedBlocksExec => scan }.foreach(_.checkUnderShuffles())
    for (query <- join.logicalLink if OtherExtensions.areIn(join.session))
      BlocksUnderShuffles.requireWholeIn(ScannedFiles.withoutStages(query))
    StaleBroadcasts.requireNoUnseenLoss(join)
  }

  /** A subquery shows its shuffles only once it has run, so each check looks anew. */
  private def alsoCollected: Seq[MapChecksums] = {
    val uses = shufflesOf(join)
    StaleBroadcasts.nodes(join).collect { case result @ (_: BroadcastExchangeLike | _: SubqueryExec) => shufflesOf(result) }
      .flatMap(own => own.intersect(uses.diff(own)))
  }

  /** One entry for each use. */
  private def shufflesOf(plan: SparkPlan): Seq[MapChecksums] =
    StaleBroadcasts.nodes(plan).collect { case rows: ChecksumRowsExec => rows.checksums }
}
