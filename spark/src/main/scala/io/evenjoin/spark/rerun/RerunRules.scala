package io.evenjoin.spark.rerun

import org.apache.spark.sql.SparkSessionExtensions

/** The rules for caches and shared shuffles. `EvenJoinRules` says when they run. */
private[spark] object RerunRules {
  def replanCaches(extensions: SparkSessionExtensions): Unit =
    extensions.injectPreCBORule(new ReplanFailedCaches(_))

  def checkRows(extensions: SparkSessionExtensions): Unit = {
    extensions.injectColumnar(_ => RecordWrittenShuffles)
    extensions.injectColumnar(_ => CheckCachedBlocks)
    extensions.injectColumnar(_ => ChecksumSharedShuffles)
  }

  def fillCaches(extensions: SparkSessionExtensions): Unit = {
    extensions.injectQueryStageOptimizerRule(_ => FillCaches.BeforeStage)
    extensions.injectColumnar(_ => FillCaches)
  }
}
