package io.evenjoin.spark.sql

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.operator.EvenJoinExec
import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.{DROPS_FIRST, NOTHING_TO_WRITE, OWN_WRITER}
import io.evenjoin.spark.plan.WholeStatements
import io.evenjoin.spark.settings.Setting
import org.apache.spark.internal.Logging
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, ReplaceTableAsSelect, V2CreateTableAsSelectPlan, V2WriteCommand}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.{AdaptiveSparkPlanHelper, LogicalQueryStage}
import org.apache.spark.sql.execution.columnar.{InMemoryRelation, InMemoryTableScanExec}
import org.apache.spark.sql.execution.command.{CreateDataSourceTableAsSelectCommand, DataWritingCommand, InsertIntoDataSourceDirCommand}
import org.apache.spark.sql.execution.datasources.{
  InsertIntoDataSourceCommand, InsertIntoHadoopFsRelationCommand, SaveIntoDataSourceCommand}

/**
 * Why a write falls back to Spark. The reason is stored in a tag when the write is planned, because
 * Spark describes a plan again while it runs, and the write has changed its folder by then.
 */
private[spark] object WriteFallbackReasons extends AdaptiveSparkPlanHelper with Logging {
  private val FallsBack = "The write falls back to Spark"
  private val Reason = TreeNodeTag[String]("evenjoin.writeReason")
  private val FormatsReason = TreeNodeTag[String]("evenjoin.tableFormatReason")

  /**
   * Records the reason if the plan is a write.
   *
   * @param refusal the reason of [[WritePolicy]], if it knows this kind of write
   * @param ofCommit that of [[CommittedInsert]]
   */
  def noteIfWrite(plan: LogicalPlan, refusal: Option[Fallback], ofCommit: Option[Fallback]): Unit = {
    def ownWriter(query: LogicalPlan, target: String) =
      fallBack(plan, query, refusal.getOrElse(OWN_WRITER.because(s"$target has its own writer and commit")).after(FallsBack))
    def plannedLater(query: LogicalPlan) =
      note(plan, query, "The write and its joins are planned when the command runs, as a query of their own.")
    val nothingToWrite = (refusal ++ ofCommit).find(_.code == NOTHING_TO_WRITE)
    plan match {
      case write: InsertIntoHadoopFsRelationCommand if nothingToWrite.nonEmpty =>
        note(plan, write.query, nothingToWrite.get.after(s"$FallsBack, and changes nothing"))
      case write: InsertIntoHadoopFsRelationCommand =>
        val also = ofCommit.filterNot(refusal.contains).fold("")(_.after("\nNor can evenjoin commit Spark's files"))
        refusal.foreach(why => fallBack(plan, write.query, why.after(s"$FallsBack, and is not atomic") + also))
      case write: V2WriteCommand => ownWriter(write.query, write.table.name)
      case write: V2CreateTableAsSelectPlan => ownWriter(write.query, s"the catalog of ${write.tableName}")
      case write: SaveIntoDataSourceCommand => ownWriter(write.query, write.dataSource.getClass.getSimpleName)
      case write: InsertIntoDataSourceCommand => ownWriter(write.query, write.logicalRelation.relation.getClass.getSimpleName)
      case write: DataWritingCommand => ownWriter(write.query, write.nodeName)
      case write: CreateDataSourceTableAsSelectCommand => plannedLater(write.query)
      case write: InsertIntoDataSourceDirCommand => plannedLater(write.query)
      case _ =>
    }
  }

  /** Records why Spark's writer makes the files that our commit publishes. */
  def noteSparksWriter(write: InsertIntoHadoopFsRelationCommand, why: Fallback): Unit =
    note(write, write.query, why.after(s"$FallsBack's writer, under evenjoin's commit"))

  /** Records why `saveAsTable` does not keep the old table until the new rows are committed. */
  def noteDropsFirst(plan: LogicalPlan, why: String): Unit =
    tag(plan, Reason, DROPS_FIRST.because(why).after("Spark drops the old table before the write, since a later drop might delete the new rows"))

  /** Records why a table format's own writer takes a query's rows. `plan` is the command, or else the query. */
  def noteOwnWriter(plan: LogicalPlan, why: Fallback): Unit = {
    val reason = why.after("The write falls back to the table format's own writer")
    failIfRequired(reason)
    tag(plan, FormatsReason, reason)
  }

  def failIfRequired(reason: String): Unit = if (WholeStatements.mustBeCommitted) {
    throw new EvenJoinException(ErrorCode.UNSUPPORTED_WRITE, reason, s"Change the statement, or set ${Setting.ON_WRITE_FALLBACK.key} to warn.")
  }

  /**
   * Whether a command's inner write of this query might be refused, by when the command may have dropped the old table. Its query is
   * not optimized yet, and the optimizer makes joins of subqueries, `INTERSECT` and more.
   */
  def mayRefuseLater(query: LogicalPlan): Boolean =
    WholeStatements.mustBeCommitted && mayJoin(SparkSession.active.sessionState.executePlan(query).optimizedPlan)

  /**
   * The reason, if the operator is a write to a table format, over one of our joins, or one whose joins are not planned
   * yet.
   */
  def of(operator: SparkPlan): Option[String] =
    operator.getTagValue(SparkPlan.LOGICAL_PLAN_TAG).flatMap { write =>
      write.getTagValue(FormatsReason).orElse(write.getTagValue(Reason).filter(_ => operator.children.isEmpty || runsOurJoin(operator)))
    }

  /** Only a write's first plan counts. Adaptive execution plans it again, and cannot take it from us then. */
  private def fallBack(write: LogicalPlan, query: LogicalPlan, reason: String): Unit = {
    def joins = mayJoin(query) || (write.isInstanceOf[ReplaceTableAsSelect] && mayRefuseLater(query))
    if (joins && !DirectWrite.wasOurs(write) && write.getTagValue(Reason).orElse(write.getTagValue(FormatsReason)).isEmpty) {
      failIfRequired(reason)
      if (write.isInstanceOf[DataWritingCommand] && WrittenRows.largeJoinIn(query).nonEmpty) logWarning(s"evenjoin: $reason")
    }
    note(write, query, reason)
  }

  private def note(write: LogicalPlan, query: LogicalPlan, reason: String): Unit = if (mayJoin(query)) tag(write, Reason, reason)

  private def tag(write: LogicalPlan, kind: TreeNodeTag[String], reason: String): Unit = {
    write.setTagValue(kind, reason)
    SparkSession.getActiveSession.foreach(FallbackReasons.showIn)
  }

  private def mayJoin(query: LogicalPlan): Boolean = query.containsPattern(JOIN) || query.exists {
    case cached: InMemoryRelation => runsOurJoin(cached.cachedPlan)
    case stage: LogicalQueryStage => runsOurJoin(stage.physicalPlan)
    case _ => false
  }

  def runsOurJoin(plan: SparkPlan): Boolean = find(plan) {
    case cached: InMemoryTableScanExec => runsOurJoin(cached.relation.cachedPlan)
    case node => node.isInstanceOf[EvenJoinExec]
  }.nonEmpty
}
