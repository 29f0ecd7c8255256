package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.EvenJoinExec
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, V2CreateTableAsSelectPlan, V2WriteCommand}
import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.catalyst.trees.TreePattern.JOIN
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.adaptive.{AdaptiveSparkPlanHelper, LogicalQueryStage}
import org.apache.spark.sql.execution.columnar.{InMemoryRelation, InMemoryTableScanExec}
import org.apache.spark.sql.execution.command.{CreateDataSourceTableAsSelectCommand, DataWritingCommand, InsertIntoDataSourceDirCommand}
import org.apache.spark.sql.execution.datasources.{InsertIntoDataSourceCommand, SaveIntoDataSourceCommand}

/**
 * Why a write stays Spark's. The reason is noted on the write when it is planned, because Spark describes a plan again
 * while it runs, and the write has changed its folder by then.
 */
private object WriteReasons extends AdaptiveSparkPlanHelper {
  private val Reason = TreeNodeTag[String]("evenjoin.writeReason")

  /** For a write of files that [[WritePolicy]] has refused. */
  def note(write: DataWritingCommand, why: String): Unit =
    note(write, write.query, s"The write stays Spark's, and is not atomic: $why.")

  /** For any other kind of write. */
  def noteIfWrite(plan: LogicalPlan): Unit = {
    def ownWriter(query: LogicalPlan, target: String) =
      note(plan, query, s"The write stays Spark's: $target has its own writer and commit.")
    def plannedLater(query: LogicalPlan) =
      note(plan, query, "The write and its joins are planned when the command runs, as a query of their own.")
    plan match {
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

  /** The reason, if the operator is a write over one of our joins, or one whose joins are not planned yet. */
  def of(operator: SparkPlan): Option[String] =
    operator.getTagValue(SparkPlan.LOGICAL_PLAN_TAG).flatMap(_.getTagValue(Reason))
      .filter(_ => operator.children.isEmpty || runsOurJoin(operator))

  private def note(write: LogicalPlan, query: LogicalPlan, reason: String): Unit = if (mayJoin(query)) {
    write.setTagValue(Reason, reason)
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
