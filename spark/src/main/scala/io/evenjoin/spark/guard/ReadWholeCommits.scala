package io.evenjoin.spark.guard

import io.evenjoin.core.error.EvenJoinException
import io.evenjoin.spark.plan.LateJoins
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.statement.RunningStatement
import java.util.{Collections, WeakHashMap}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{Alias, If, IsNull, LessThan, Literal, Or, RaiseError, SparkPartitionID}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LeafNode, LogicalPlan, OneRowRelation, Project}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources._
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation, FileTable}
import scala.jdk.CollectionConverters._

/**
 * Gives a query all the files of each of our commits, or none, or an error. [[io.evenjoin.storage.commit.WholeListing]]
 * says how.
 *
 * {{{
 *   Spark lists                     when                                          so it is checked
 *   a path, or a flat table         in analysis, and again after a REFRESH        after analysis, and here if it has changed
 *   a catalog's partitions          whenever they are pruned or scanned           by an index that stands in for Spark's
 * }}}
 *
 * A statement may read part of an interrupted commit if it writes that commit's table or one of its partitions, because
 * it may be the rerun or a repair.
 */
final class ReadWholeCommits(spark: SparkSession) extends Rule[LogicalPlan] {
  import ReadWholeCommits._

  override def apply(plan: LogicalPlan): LogicalPlan = {
    // A commit's own step in the catalog must not wait for that commit.
    if (!RestoreTables.isSuspended) {
      val listings = plan.collect(Function.unlift(listing(outputsOf(plan))))
      for (listed <- listings; part <- listed.settle() if !part.isBeingRepaired) throw part.error
    }
    plan.transformUp { case scan: LeafNode =>
      listing(Nil)(scan).flatMap(_.failureAfterRefresh).fold[LogicalPlan](scan)(failingOnUse(scan, _))
    }
  }

  /** A DataFrame keeps the files that it has now. Whether it may read part of a commit depends on how it is used. */
  def checkNewListings(plan: LogicalPlan): Unit =
    if (!RestoreTables.isSuspended) plan.collectWithSubqueries(Function.unlift(listing(Nil))).foreach(_.settleIfNew())

  /** Must run before Spark prunes partitions. */
  object InCatalog extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp { case scan: LogicalRelation =>
      Some(scan.relation).collect { case files: HadoopFsRelation => files -> files.location }.collect {
        case (files, index: CatalogFileIndex) if index.getClass == classOf[CatalogFileIndex] && isOn(spark) =>
          val checked = new CheckedListing.CatalogFileIndex(spark, scan, index, outputsOf(plan))
          scan.copy(
            relation = files.copy(location = checked)(files.sparkSession),
            catalogTable = scan.catalogTable.map(table => table.copy(ignoredProperties = table.ignoredProperties + Checked)))
      }.getOrElse(scan)
    }
  }

  private def listing(outputs: => Seq[Path])(node: LogicalPlan): Option[CheckedListing.OfFolders] = {
    def of(index: FileIndex, options: Map[String, String]) = Some(index).collect {
      case listed: InMemoryFileIndex if listed.getClass == classOf[InMemoryFileIndex] && isOn(spark) =>
        new CheckedListing.OfFolders(spark, node, listed, options, outputs)
    }
    node match {
      case scan: LogicalRelation if !scan.isStreaming =>
        Some(scan.relation).collect { case files: HadoopFsRelation => of(files.location, files.options) }.flatten
      case scan: DataSourceV2ScanRelation => listing(outputs)(scan.relation)
      case scan: DataSourceV2Relation =>
        Some(scan.table).collect { case files: FileTable => of(files.fileIndex, scan.options.asCaseSensitiveMap.asScala.toMap) }.flatten
      case _ => None
    }
  }

  /** The plan may be only a subquery of the statement. */
  private def outputsOf(plan: LogicalPlan): Seq[Path] = {
    val writes = (plan +: RunningStatement.analyzed(spark).toSeq).flatMap(_.collect { case write: InsertIntoHadoopFsRelationCommand => write })
    // Our commit finds out whether a write is the rerun. Spark's would make the part last.
    def mayBeOurs(write: InsertIntoHadoopFsRelationCommand) =
      LateJoins.mayJoin(write.query) || Setting.RUN_ID.text(spark.sessionState.conf).nonEmpty
    writes.filter(mayBeOurs).map(_.outputPath) ++ Option(outputOfSession.get(spark))
  }
}

private[spark] object ReadWholeCommits {
  def isOn(spark: SparkSession): Boolean = Setting.READ_INCOMPLETE.choice(spark.sessionState.conf, "true", "false") == "false"

  /** Marks a changed relation. Two indexes of one table compare equal, so Spark would otherwise drop the change. */
  private val Checked = "evenjoin.checked" -> "true"

  private val outputOfSession: java.util.Map[SparkSession, Path] = Collections.synchronizedMap(new WeakHashMap[SparkSession, Path])

  private val isAhead: ThreadLocal[Boolean] = ThreadLocal.withInitial[Boolean](() => false)

  private[guard] def isPlanningAhead: Boolean = isAhead.get

  /** Plans a write whose turn may not have come yet. */
  def planningAhead[T](step: => T): T = {
    val before = isAhead.get
    isAhead.set(true)
    try step
    finally isAhead.set(before)
  }

  /** For the session of one write that Spark does not execute. Its subqueries and sides are planned alone, and would not know what it writes. */
  def noteOutput(spark: SparkSession, output: Path): Unit = outputOfSession.put(spark, output): Unit

  /**
   * A write plans the cached queries of its folder again, and must not fail for them. So a filter fails in the scan's place, on
   * a row of its own, since the files may have none. The id keeps Spark from folding any condition, and dropping the filter.
   */
  private def failingOnUse(scan: LogicalPlan, failure: EvenJoinException): LogicalPlan = {
    val columns = scan.output.map { column =>
      val nothing = Literal(null, column.dataType)
      Alias(If(LessThan(SparkPartitionID(), Literal(0)), nothing, nothing), column.name)(column.exprId, column.qualifier)
    }
    val fails = Or(LessThan(SparkPartitionID(), Literal(0)), IsNull(new RaiseError(Literal(failure.getMessage))))
    Project(columns, Filter(fails, OneRowRelation()))
  }
}
