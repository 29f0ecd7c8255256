package io.evenjoin.spark

import io.evenjoin.spark.aggregate.{AggregateBeforeJoin, PartialAggregationStrategy}
import io.evenjoin.spark.asof.{AsOfJoins, FindAsOfJoins, SparksAsOfJoin}
import io.evenjoin.spark.delta.{DeltaInputs, DeltaStrategy}
import io.evenjoin.spark.iceberg.{IcebergInputs, IcebergStrategy, PinIcebergWriteInputs}
import io.evenjoin.spark.operator.{ColumnarOutput, CopySubquery, OrderPartialResults, TagLimitedPlans, TagRandomSplits}
import io.evenjoin.spark.sql.{EvenJoinStrategy, JoinBeforeOverwrite, PinInputVersions, ReplaceTableStrategy, ResolveHints, RestoreOutput}
import io.evenjoin.spark.tableformat.{PinDataFileInputs, WriteDataFilesStrategy}
import io.evenjoin.spark.warmup.WarmUp
import org.apache.spark.SparkEnv
import org.apache.spark.sql.SparkSessionExtensions

/** The class to name in `spark.sql.extensions`. */
class EvenJoinExtensions extends (SparkSessionExtensions => Unit) {
  override def apply(extensions: SparkSessionExtensions): Unit = {
    extensions.injectResolutionRule(_ => ResolveHints)
    extensions.injectPreCBORule(new RestoreOutput(_))
    extensions.injectPreCBORule(_ => TagRandomSplits)
    extensions.injectPreCBORule(_ => CopySubquery)
    extensions.injectPreCBORule(_ => TagLimitedPlans)
    extensions.injectPreCBORule(_ => FindAsOfJoins)
    extensions.injectPreCBORule(_ => AggregateBeforeJoin)
    extensions.injectPreCBORule(_ => PinInputVersions)
    extensions.injectRuntimeOptimizerRule(_ => AggregateBeforeJoin.AfterShuffle)
    extensions.injectPreCBORule(_ => PinDataFileInputs)
    if (canLoad("org.apache.spark.sql.delta.DeltaLog")) {
      extensions.injectPlannerStrategy(new DeltaStrategy(_))
      extensions.injectColumnar(_ => new DeltaInputs)
    }
    if (canLoad("org.apache.iceberg.spark.SparkCatalog")) {
      extensions.injectPreCBORule(_ => new PinIcebergWriteInputs)
      extensions.injectPlannerStrategy(new IcebergStrategy(_))
      extensions.injectColumnar(_ => new IcebergInputs)
    }
    extensions.injectPlannerStrategy(_ => WriteDataFilesStrategy)
    extensions.injectPlannerStrategy(_ => ReplaceTableStrategy)
    extensions.injectPlannerStrategy(_ => EvenJoinStrategy)
    extensions.injectPlannerStrategy(_ => PartialAggregationStrategy)
    extensions.injectPlannerStrategy(_ => AsOfJoins)
    SparksAsOfJoin.inject(extensions)
    extensions.injectColumnar(_ => OrderPartialResults)
    extensions.injectColumnar(_ => ColumnarOutput)
    extensions.injectColumnar(_ => JoinBeforeOverwrite)
    // Warm up while Spark spends seconds on one core before a session's first join. On a cluster,
    // the tasks run elsewhere.
    if (Option(SparkEnv.get).exists(_.conf.get("spark.master", "").matches("local\\[.*"))) WarmUp.begin()
  }

  /** Whether a table format's jar is there, and visible from ours. */
  private def canLoad(name: String): Boolean = getClass.getClassLoader.getResource(name.replace('.', '/') + ".class") != null
}
