package io.evenjoin.spark.plan

import org.apache.spark.sql.SparkSessionExtensions

/** The rules that tell [[JoinPolicy]] what is above a join. `EvenJoinRules` says when they run. */
private[spark] object PlanRules {
  def computeOnce(extensions: SparkSessionExtensions): Unit = {
    extensions.injectPlanNormalizationRule(_ => UnlessOff(MarkUses))
    extensions.injectPreCBORule(new ComputeOnce(_))
  }

  def inject(extensions: SparkSessionExtensions): Unit = {
    extensions.injectResolutionRule(_ => ResolveHints)
    extensions.injectCheckRule(spark => CheckStoredSums.checkSchema(spark))
    extensions.injectPreCBORule(_ => CopySubquery)
    extensions.injectPreCBORule(_ => UnlessOff(ComparedSums))
    extensions.injectPreCBORule(_ => UnlessOff(TagDemands))
    extensions.injectPreCBORule(_ => UnlessOff(TagSharedSides))
    extensions.injectPreCBORule(_ => UnlessOff(TagPickedRows))
    extensions.injectPreCBORule(_ => UnlessOff(TagReusedPartitioning))
  }
}
