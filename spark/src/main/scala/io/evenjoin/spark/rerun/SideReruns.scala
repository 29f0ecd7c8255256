package io.evenjoin.spark.rerun

import io.evenjoin.spark.plan.TagSharedSides
import io.evenjoin.spark.shim.MapOutputs

/**
 * Finds the losses under a join's sides that no further attempt of the join can mend.
 *
 *  - A shuffle that the query reads outside the join too has run again, and has other rows. That reader may have the old
 *    ones. It may also come after the join has ended, so from the join's start such a map task fails by itself.
 *  - The outputs of shuffles have no ages, so that `StaleShuffles` is blind. The join must then be planned anew.
 */
private[spark] final class SideReruns(join: JoinOperator) {

  private val shared: Seq[MapChecksums] =
    if (!join.logicalLink.exists(TagSharedSides.isKnownToShareRows)) Nil
    else StaleBroadcasts.nodes(join).collect { case rows: ChecksumRowsExec => rows.checksums }

  def check(): Unit = {
    // The other use of a lower join's side may be this join's.
    StaleBroadcasts.nodes(join).collect { case each: JoinOperator => each.reruns.shared }.flatten.foreach(_.freeze())
    if (!MapOutputs.areNamedByAttempt) StaleBroadcasts.requireNoLossWithoutAges(join)
  }
}
