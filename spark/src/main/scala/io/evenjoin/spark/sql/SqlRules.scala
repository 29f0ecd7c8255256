package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.{OrderChains, UnlessOff}
import io.evenjoin.spark.shim.{SinceSpark40, SinceSpark41}
import org.apache.spark.sql.SparkSessionExtensions

/** The strategies, and the rules for writes. `EvenJoinRules` says when they run. */
private[spark] object SqlRules {
  def restoreOutput(extensions: SparkSessionExtensions): Unit =
    extensions.injectPreCBORule(new RestoreOutput(_))

  def prepareWrite(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPlanNormalizationRule(_ => KeepJoinUnderWrite.Before)
    extensions.injectPreCBORule(_ => UnlessOff(FollowTableTimestamps))
    extensions.injectPreCBORule(_ => KeepJoinUnderWrite.After)
    extensions.injectPreCBORule(_ => UnlessOff(OrderChains))
  }

  def settleWrite(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPreCBORule(_ => KeepRerunOurs)
    extensions.injectPreCBORule(_ => PinInputVersions)
  }

  def plan(extensions: SparkSessionExtensions): Unit = {
    SinceSpark41.planSaveAsTable(extensions)
    extensions.injectPlannerStrategy(_ => ReplaceTableStrategy)
    extensions.injectPlannerStrategy(_ => EvenJoinStrategy)
    extensions.injectQueryStagePrepRule(_ => KeepWriteSafe)
    extensions.injectQueryStageOptimizerRule(_ => EvenWaves)
    extensions.injectPlannerStrategy(_ => ExplainNewTableStrategy)
    SinceSpark40.addToExplain(extensions, new FallbackReasons)
  }

  def fillLateCaches(extensions: SparkSessionExtensions): Unit =
    extensions.injectColumnar(_ => FillLateCaches)

  def joinBeforeOverwrite(extensions: SparkSessionExtensions): Unit =
    extensions.injectColumnar(_ => JoinBeforeOverwrite)
}
