package io.evenjoin.spark

import io.evenjoin.spark.aggregate.AggregateRules
import io.evenjoin.spark.asof.AsOfRules
import io.evenjoin.spark.compatibility.Compatibility
import io.evenjoin.spark.delta.{DeltaInputs, DeltaStrategy}
import io.evenjoin.spark.guard.GuardRules
import io.evenjoin.spark.iceberg.{IcebergInputs, IcebergStrategy, PinIcebergWriteInputs, RestateUuidFilters, StagedTableStrategy}
import io.evenjoin.spark.input.ComputedOnceStrategy
import io.evenjoin.spark.operator.OperatorRules
import io.evenjoin.spark.packed.SizeResultsByRows
import io.evenjoin.spark.plan.{CheckStoredSums, MarkUses, PlanRules, UnlessOff}
import io.evenjoin.spark.pruning.RestateFilters
import io.evenjoin.spark.rerun.{ChecksummedCache, RerunRules}
import io.evenjoin.spark.scan.{SparksParquetScans, VectoredReads, VersionedScans}
import io.evenjoin.spark.script.RunIdStrategy
import io.evenjoin.spark.sql.{SqlRules}
import io.evenjoin.spark.stage.QueryWatch
import io.evenjoin.spark.statement.NoteDeletions
import io.evenjoin.spark.tableformat.{PinDataFileInputs, WriteDataFilesStrategy}
import org.apache.spark.sql.SparkSessionExtensions

/**
 * Registers the rules of all packages. Spark fixes the order of the phases. Within a phase, rules run in the order in which
 * they were injected, so add a rule to its package's list, at the step whose reason applies to it.
 *
 * {{{
 *   phase        rules, in order                         why here
 *   ----------   -------------------------------------   ------------------------------------------------------------------
 *   analyzer     ResolveHints                            Spark drops unknown hints afterwards.
 *      |         RestoreTables.InAnalysis                Spark has not yet listed a flat table of Hive's.
 *      |         RestorePaths, RelistFolders             A DataFrame keeps the listing that its analysis has made,
 *      |         ReadWholeCommits.checkNewListings       so that is repaired first, and then checked.
 *      |         PlanSaveAsTable, before Spark 4.1       Spark has not yet made its own command of the statement.
 *      |         KeepReadResults, CheckStoredSums        Nothing has been deleted yet, and no stream has started.
 *      v
 *   normalizer   KeepJoinUnderWrite.Before,              The optimizer would move a semi join away from its write,
 *      |         MarkUses, SparksAsOfJoin                make two uses unlike, and turn an as-of join into a subquery.
 *      v
 *   optimizer    ReadWholeCommits.InCatalog              Spark has not yet pruned partitions,
 *      |         RestateFilters, SparksAsOfJoin          nor pushed filters into scans.
 *      v
 *   pre-CBO,     0 ComputeOnce                           It shows the later rules the subqueries that it had parked.
 *   once         1 ReplanFailedCaches, RestoreOutput,    These may replace leaves and listings, which all later rules read.
 *      |           RestoreTables, ReadWholeCommits       Files are put back before a listing is checked.
 *      |           FirstVersionSources                   Spark has not yet built the scans of the second version.
 *      |           SizeResultsByRows, again in planner   No rule has asked for a side's size yet.
 *      |         2 FollowTableTimestamps,                The target is whole again, so its files can be inspected.
 *      |           KeepJoinUnderWrite.After              The barrier is gone before a rule looks for joins.
 *      |           OrderChains                           It makes joins anew, so it runs before they are tagged.
 *      |         3 CopySubquery, ComparedSums,           Sums are tagged before a rule splits them.
 *      |           TagDemands and the other Tag rules    A strategy cannot see above its join. JoinPolicy needs these tags,
 *      |         4 FindAsOfJoins, AggregateBeforeJoin    and these two ask it. An as-of join may look like an aggregate.
 *      |         5 KeepRerunOurs, PinInputVersions,      The query has its final shape, so it is known whose write it is.
 *      |           and the table formats' rules          Only the inputs of evenjoin's write are pinned.
 *      v
 *   planner      6 RunIdStrategy, the table formats'     Spark takes the first plan that a strategy offers,
 *      |           ReplaceTableStrategy                  so special writes come before the general one.
 *      |           EvenJoinStrategy
 *      |           PartialAggregationStrategy, AsOfJoins
 *      v
 *   adaptive     AggregateBeforeJoin.AfterShuffle        After each stage, Spark optimizes and plans again.
 *      |         KeepWriteSafe                           A new plan that takes a write from evenjoin is refused.
 *      |         EvenWaves                               Spark has coalesced the stage's partitions.
 *      v
 *   columnar     7 the formats' inputs, VersionedScans   Only this phase sees the final plan, with or without adaptive
 *                  FillCaches, FillLateCaches            execution. The rules go from the leaves to the root: scans,
 *                  OrderPartialResults, ColumnarOutput   caches, the join's sides and output, and the write above it.
 *                  FetchInOrder, JoinBeforeOverwrite     Spark runs their postColumnarTransitions in reverse order.
 *                  CheckCachedBlocks,                    So these four, which are injected before FillCaches, run last,
 *                  ChecksumSharedShuffles,               and no other rule meets their operators.
 *                  RecordWrittenShuffles, SparksParquetScans
 * }}}
 */
private object EvenJoinRules {
  def inject(extensions: SparkSessionExtensions): Unit = {
    // These check nothing, but run before each query.
    extensions.injectCheckRule(session => _ => QueryWatch.start(session.sparkContext))
    extensions.injectCheckRule(session => _ => VectoredReads.turnOff(session))
    extensions.injectCheckRule(session => _ => ChecksummedCache.install(session))

    PlanRules.computeOnce(extensions) // 0

    RerunRules.replanCaches(extensions) // 1
    SqlRules.restoreOutput(extensions)
    GuardRules.inject(extensions)
    extensions.injectPreCBORule(_ => SparksParquetScans.RefuseVectoredReads)
    extensions.injectOptimizerRule(_ => UnlessOff(new RestateFilters(MarkUses.areUnder)))

    extensions.injectPreCBORule(_ => UnlessOff(SizeResultsByRows))
    SqlRules.prepareWrite(extensions) // 2

    PlanRules.inject(extensions) // 3

    AsOfRules.rewrite(extensions) // 4
    AggregateRules.rewrite(extensions)

    SqlRules.settleWrite(extensions) // 5

    extensions.injectPlannerStrategy(_ => SizeResultsByRows.BeforePlanning)
    extensions.injectPlannerStrategy(_ => NoteDeletions)
    extensions.injectPlannerStrategy(_ => RunIdStrategy)
    injectTableFormats(extensions) // The end of 5, and the start of 6 and 7.

    SqlRules.plan(extensions) // 6
    AggregateRules.plan(extensions)
    AsOfRules.plan(extensions)
    extensions.injectPlannerStrategy(_ => ComputedOnceStrategy)

    extensions.injectColumnar(_ => VersionedScans) // 7
    extensions.injectColumnar(_ => SparksParquetScans)
    extensions.injectColumnar(_ => CheckStoredSums)
    RerunRules.checkRows(extensions)
    RerunRules.fillCaches(extensions)
    SqlRules.fillLateCaches(extensions)
    OperatorRules.inject(extensions)
    SqlRules.joinBeforeOverwrite(extensions)
  }

  private def injectTableFormats(extensions: SparkSessionExtensions): Unit = {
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
  }

  /** Whether a table format's jar is there, visible from ours, and has what our rules for it need. */
  private def canUse(format: String, itsClass: String, rules: String*): Boolean =
    getClass.getClassLoader.getResource(itsClass.replace('.', '/') + ".class") != null && {
      val problem = Compatibility.ofClasses(rules.map(rule => s"io.evenjoin.spark.$format.$rule"): _*)
      problem.ifPresent(why => Warnings.once(s"evenjoin leaves ${format.capitalize} tables to their own reader and writer: $why."))
      problem.isEmpty
    }
}
