package io.evenjoin.spark

import io.evenjoin.spark.aggregate.{AggregateBeforeJoin, PartialAggregationStrategy}
import io.evenjoin.spark.asof.{AsOfJoins, FindAsOfJoins, SparksAsOfJoin}
import io.evenjoin.spark.compatibility.Compatibility
import io.evenjoin.spark.delta.{DeltaInputs, DeltaStrategy}
import io.evenjoin.spark.guard.{GlobExpansions, ReadWholeCommits, RelistFolders, RestorePaths, RestoreTables}
import io.evenjoin.spark.iceberg.{IcebergInputs, IcebergStrategy, PinIcebergWriteInputs, RestateUuidFilters, StagedTableStrategy}
import io.evenjoin.spark.operator.{ColumnarOutput, OrderPartialResults}
import io.evenjoin.spark.plan.{
  CopySubquery, ResolveHints, TagInputFileReads, TagLimitedPlans, TagMultipleWrites, TagNumberedRows, TagRandomSplits,
  TagReusedPartitioning, TagSharedSides, UnlessOff}
import io.evenjoin.spark.pruning.RestateFilters
import io.evenjoin.spark.rerun.{FillCaches, ReplanFailedCaches}
import io.evenjoin.spark.scan.VersionedScans
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.SinceSpark40
import io.evenjoin.spark.sql.{
  EvenJoinStrategy, FallbackReasons, FillLateCaches, FollowTableTimestamps, JoinBeforeOverwrite, KeepJoinUnderWrite, KeepRerunOurs, KeepWriteSafe,
  PinInputVersions, ReplaceTableStrategy, RestoreOutput}
import io.evenjoin.spark.tableformat.{PinDataFileInputs, WriteDataFilesStrategy}
import io.evenjoin.spark.warmup.WarmUp
import java.util.concurrent.ConcurrentHashMap
import org.apache.spark.{SPARK_VERSION, SparkEnv}
import org.apache.spark.sql.SparkSessionExtensions
import org.slf4j.LoggerFactory

/**
 * The class to name in `spark.sql.extensions`. It must load on any Spark and any Java, so it touches none of our rules
 * until it has checked that they can run there.
 */
class EvenJoinExtensions extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = incompatibility match {
    case None => EvenJoinRules.inject(extensions)
    case Some(why) => Warnings.once(s"evenjoin is off, and Spark $SPARK_VERSION runs every query itself: $why.")
  }

  private def incompatibility: Option[String] =
    try {
      val allowsVendors = SparkEnv.get != null && SparkEnv.get.conf.getBoolean(Setting.ALLOW_VENDOR_SPARK.key, defaultValue = false)
      val ofVersion = Compatibility.ofVersion(SPARK_VERSION, allowsVendors)
      Option((if (ofVersion.isPresent) ofVersion else Compatibility.ofDropInJar).orElse(null))
    } catch {
      case _: UnsupportedClassVersionError => Some("it needs Java 17 or later")
      case failure @ (_: LinkageError | _: RuntimeException) => Some(s"the check of its classes failed with $failure")
    }
}

private object Warnings {
  private val logged = ConcurrentHashMap.newKeySet[String]()

  def once(warning: String): Unit = if (logged.add(warning)) LoggerFactory.getLogger(classOf[EvenJoinExtensions]).warn(warning)
}

private object EvenJoinRules {
  def inject(extensions: SparkSessionExtensions): Unit = {
    extensions.injectResolutionRule(_ => ResolveHints)
    GlobExpansions.watch()
    extensions.injectPostHocResolutionRule(new RestorePaths(_))
    extensions.injectPostHocResolutionRule(new RelistFolders(_))
    extensions.injectPlanNormalizationRule(_ => KeepJoinUnderWrite.Before)
    extensions.injectPreCBORule(new ReplanFailedCaches(_))
    extensions.injectPreCBORule(new RestoreOutput(_))
    extensions.injectPreCBORule(new RestoreTables(_))
    extensions.injectPreCBORule(_ => UnlessOff(FollowTableTimestamps))
    extensions.injectCheckRule(new ReadWholeCommits(_).checkNewListings)
    extensions.injectOptimizerRule(new ReadWholeCommits(_).InCatalog)
    extensions.injectOptimizerRule(_ => UnlessOff(RestateFilters))
    extensions.injectPreCBORule(new ReadWholeCommits(_))
    extensions.injectPreCBORule(_ => KeepJoinUnderWrite.After)
    extensions.injectPreCBORule(_ => UnlessOff(TagRandomSplits))
    extensions.injectPreCBORule(_ => CopySubquery)
    extensions.injectPreCBORule(_ => UnlessOff(TagLimitedPlans))
    extensions.injectPreCBORule(_ => UnlessOff(TagInputFileReads))
    extensions.injectPreCBORule(_ => UnlessOff(TagMultipleWrites))
    extensions.injectPreCBORule(_ => UnlessOff(TagNumberedRows))
    extensions.injectPreCBORule(_ => UnlessOff(TagSharedSides))
    extensions.injectPreCBORule(_ => UnlessOff(TagReusedPartitioning))
    extensions.injectPreCBORule(_ => FindAsOfJoins)
    extensions.injectPreCBORule(_ => AggregateBeforeJoin)
    extensions.injectPreCBORule(_ => KeepRerunOurs)
    extensions.injectPreCBORule(_ => PinInputVersions)
    extensions.injectRuntimeOptimizerRule(_ => AggregateBeforeJoin.AfterShuffle)
    extensions.injectPreCBORule(_ => PinDataFileInputs)
    if (canUse("delta", "org.apache.spark.sql.delta.DeltaLog", "DeltaStrategy", "DeltaInputs")) {
      extensions.injectPlannerStrategy(new DeltaStrategy(_))
      extensions.injectColumnar(_ => new DeltaInputs)
    }
    if (canUse("iceberg", "org.apache.iceberg.spark.SparkCatalog", "IcebergStrategy", "StagedTableStrategy", "IcebergInputs",
        "PinIcebergWriteInputs", "RestateUuidFilters")) {
      extensions.injectPreCBORule(_ => UnlessOff(new RestateUuidFilters))
      extensions.injectPreCBORule(_ => new PinIcebergWriteInputs)
      extensions.injectPlannerStrategy(new IcebergStrategy(_))
      extensions.injectPlannerStrategy(new StagedTableStrategy(_))
      extensions.injectColumnar(_ => new IcebergInputs)
    }
    extensions.injectPlannerStrategy(_ => WriteDataFilesStrategy)
    extensions.injectPlannerStrategy(_ => ReplaceTableStrategy)
    extensions.injectPlannerStrategy(_ => EvenJoinStrategy)
    extensions.injectPlannerStrategy(_ => PartialAggregationStrategy)
    extensions.injectPlannerStrategy(_ => AsOfJoins)
    SparksAsOfJoin.inject(extensions)
    extensions.injectColumnar(_ => VersionedScans)
    extensions.injectQueryStagePrepRule(_ => KeepWriteSafe)
    extensions.injectQueryStageOptimizerRule(_ => FillCaches.BeforeStage)
    extensions.injectColumnar(_ => FillCaches)
    extensions.injectColumnar(_ => FillLateCaches)
    extensions.injectColumnar(_ => OrderPartialResults)
    extensions.injectColumnar(_ => ColumnarOutput)
    extensions.injectColumnar(_ => JoinBeforeOverwrite)
    SinceSpark40.addToExplain(extensions, new FallbackReasons)
    // Warm up while Spark spends seconds on one core before a session's first join. On a cluster,
    // the tasks run elsewhere.
    if (Option(SparkEnv.get).exists(_.conf.get("spark.master", "").matches("local\\[.*"))) WarmUp.begin()
  }

  /** Whether a table format's jar is there, visible from ours, and has what our rules for it need. */
  private def canUse(format: String, itsClass: String, rules: String*): Boolean =
    getClass.getClassLoader.getResource(itsClass.replace('.', '/') + ".class") != null && {
      val problem = Compatibility.ofClasses(rules.map(rule => s"io.evenjoin.spark.$format.$rule"): _*)
      problem.ifPresent(why => Warnings.once(s"evenjoin leaves ${format.capitalize} tables to their own reader and writer: $why."))
      problem.isEmpty
    }
}
