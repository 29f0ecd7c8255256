package io.evenjoin.spark.aggregate

import org.apache.spark.sql.SparkSessionExtensions

/** The rules for aggregates over joins. `EvenJoinRules` says when they run. */
private[spark] object AggregateRules {
  def rewrite(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPreCBORule(_ => AggregateBeforeJoin)
    extensions.injectRuntimeOptimizerRule(_ => AggregateBeforeJoin.AfterShuffle)
  }

  def plan(extensions: SparkSessionExtensions): Unit =
    extensions.injectPlannerStrategy(_ => PartialAggregationStrategy)
}
