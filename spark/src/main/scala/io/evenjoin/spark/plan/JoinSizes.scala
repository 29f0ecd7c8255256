package io.evenjoin.spark.plan

import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.{FullOuter, LeftOuter, RightOuter}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.trees.TreePattern.{AGGREGATE, JOIN}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}

/** The sizes by which [[JoinPolicy]] calls a join large. */
private object JoinSizes extends SQLConfHelper {

  /** A side that has been joined or aggregated is assumed to be this many times smaller than what it read. */
  private val Shrinkage = 16

  /** An estimate of what a side gives the join. */
  def likelyBytes(side: LogicalPlan): BigInt =
    if (!side.containsAnyPattern(JOIN, AGGREGATE)) bytesRead(side)
    else (bytesRead(side) / Shrinkage).max(if (WholeStatements.areTaken) keptSides(side).map(likelyBytes).sum else 0)

  /** The bytes of the tables under a plan, with all their columns. Those of plain files come from their listing, and not from statistics. */
  def storedBytes(plan: LogicalPlan): BigInt = plan match {
    case Filter(condition, table: LogicalRelation) if isOfPlainFiles(table) => listedBytes(table, Some(condition))
    case table: LogicalRelation if isOfPlainFiles(table) => listedBytes(table, None)
    case _ if plan.children.isEmpty => plan.stats.sizeInBytes
    case _ => plan.children.map(storedBytes).sum
  }

  /** The sides whose rows an outer join keeps. */
  private def keptSides(plan: LogicalPlan): Seq[LogicalPlan] = plan match {
    case project: Project => keptSides(project.child)
    case join: Join if join.joinType == LeftOuter => Seq(join.left)
    case join: Join if join.joinType == RightOuter => Seq(join.right)
    case join: Join if join.joinType == FullOuter => join.children
    case _ => Nil
  }

  /** Caps Spark's estimate, which without column statistics is the product of a join's sides. */
  private def bytesRead(plan: LogicalPlan): BigInt = plan match {
    // Spark has no size for a partitioned table that was never analysed.
    case Filter(condition, table: LogicalRelation) if hasNoSize(table) => listedBytes(table, Some(condition))
    case table: LogicalRelation if hasNoSize(table) => listedBytes(table, None)
    case _ if plan.children.isEmpty => plan.stats.sizeInBytes
    case _ => plan.stats.sizeInBytes.min(plan.children.map(bytesRead).sum)
  }

  private def isOfPlainFiles(table: LogicalRelation): Boolean =
    Some(table.relation).collect { case files: HadoopFsRelation => files.location }.exists(ScannedFiles.mayChange)

  private def hasNoSize(table: LogicalRelation): Boolean = table.stats.sizeInBytes >= conf.defaultSizeInBytes

  private def listedBytes(table: LogicalRelation, condition: Option[Expression]): BigInt =
    ScannedFiles.bytesOf(table, condition).fold(table.stats.sizeInBytes)(BigInt(_))
}
