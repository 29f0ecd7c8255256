package io.evenjoin.spark.plan

import org.apache.spark.sql.catalyst.plans.logical.{HintErrorHandler, HintInfo}

/**
 * A hint for or against our operator. As a join hint without a strategy, it stays with its join
 * through the optimizer.
 */
final class EvenJoinHint private (val name: String) extends HintInfo(strategy = None) {
  override def merge(other: HintInfo, errors: HintErrorHandler): HintInfo = if (other.strategy.isEmpty) this else other

  override def toString: String = s"($name)"
}

object EvenJoinHint {
  val Enable = new EvenJoinHint("evenjoin")
  val Disable = new EvenJoinHint("no_evenjoin")
}
