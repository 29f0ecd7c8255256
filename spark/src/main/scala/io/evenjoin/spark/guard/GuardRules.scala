package io.evenjoin.spark.guard

import io.evenjoin.spark.packed.KeepReadResults
import io.evenjoin.spark.plan.UnlessOff
import io.evenjoin.spark.scan.FirstVersionSources
import org.apache.spark.sql.SparkSessionExtensions

/** The rules that guard readers. `EvenJoinRules` says when they run. */
private[spark] object GuardRules {
  def inject(extensions: SparkSessionExtensions): Unit = {
    GlobExpansions.watch()
    extensions.injectResolutionRule(new RestoreTables(_).InAnalysis)
    extensions.injectPostHocResolutionRule(new RestorePaths(_))
    extensions.injectPostHocResolutionRule(new RelistFolders(_))
    extensions.injectCheckRule(new ReadWholeCommits(_).checkNewListings)
    extensions.injectCheckRule(new KeepReadResults(_))
    extensions.injectOptimizerRule(new ReadWholeCommits(_).InCatalog)
    extensions.injectPreCBORule(new RestoreTables(_))
    extensions.injectPreCBORule(new ReadWholeCommits(_))
    extensions.injectPreCBORule(_ => UnlessOff(FirstVersionSources))
    extensions.injectPreCBORule(_ => TellListingsApart)
  }
}
