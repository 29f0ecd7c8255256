package io.evenjoin.spark.asof

import org.apache.spark.sql.SparkSessionExtensions

/** The rules for as-of joins. `EvenJoinRules` says when they run. */
private[spark] object AsOfRules {
  def rewrite(extensions: SparkSessionExtensions): Unit = {
    SparksAsOfJoin.inject(extensions)
    extensions.injectPreCBORule(_ => FindAsOfJoins)
  }

  def plan(extensions: SparkSessionExtensions): Unit =
    extensions.injectPlannerStrategy(_ => AsOfJoins)
}
