package io.evenjoin.spark.sql

import io.evenjoin.spark.shim.CachedPlans
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.statement.RunLineage.{Read, Sources, Write}
import io.evenjoin.spark.statement.RunStatement
import io.evenjoin.storage.commit.RunInputs
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.plans.logical.{CTERelationRef, LeafNode, LocalRelation, LogicalPlan, OneRowRelation, Range, ReturnAnswer}
import org.apache.spark.sql.connector.catalog.TableCatalog
import org.apache.spark.sql.execution.{SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation, FileTable}
import scala.jdk.CollectionConverters._

/** What a session has done to the inputs of one of its writes under a run id. */
private final class SessionInputs(spark: SparkSession, runId: String, target: Path, query: LogicalPlan) extends RunInputs {
  private val sources: Sources = SessionInputs.sourcesOf(query)

  def noteWrite(): Unit = RunStatement.note(spark, Write(target, sources))

  override def restOnEarlierWrite: Boolean = RunStatement.lineageOf(spark).forall(_.restsOn(target, sources, FolderTarget.overlaps))

  override def folders: java.util.List[String] = sources.folders.map(_.toString).asJava

  override def includeTarget: Boolean = FolderTarget.overlaps(target, sources.folders)

  override def areNewInThisTry: Boolean =
    RunStatement.targets(spark, runId)(_.hasDeparted).exists(FolderTarget.overlaps(_, sources.folders))
}

/** Adds each query of a session that has used a run id to its lineage, and plans nothing. */
object SessionInputs extends SparkStrategy {
  override def apply(plan: LogicalPlan): Seq[SparkPlan] = {
    for (spark <- SparkSession.getActiveSession if plan.isInstanceOf[ReturnAnswer]; lineage <- RunStatement.lineageOf(spark)) {
      plan.children.head match {
        case write: InsertIntoHadoopFsRelationCommand => lineage.add(Write(write.outputPath, sourcesOf(write.query)))
        case query => Some(sourcesOf(query)).filter(_.folders.nonEmpty).foreach(sources => lineage.add(Read(sources)))
      }
    }
    Nil
  }

  private[spark] def sourcesOf(query: LogicalPlan): Sources = {
    val all = ScannedFiles.withoutStages(query).collectWithSubqueries { case leaf: LeafNode => ofLeaf(leaf) }
    Sources(all.flatMap(_.folders).distinct.toList, all.exists(_.hasUnknown) || OwnInput.hasRowsOfAProgram(query))
  }

  private def ofLeaf(leaf: LeafNode): Sources = leaf match {
    case _: Range | _: OneRowRelation | _: LocalRelation | _: CTERelationRef => Sources(Nil, hasUnknown = false)
    case cached: InMemoryRelation => sourcesOf(CachedPlans.of(cached))
    case scan: LogicalRelation =>
      val indexes = ScannedFiles.indexes(scan)
      Sources(indexes.flatMap(_.rootPaths), !indexes.exists(ScannedFiles.mayChange))
    case scan: DataSourceV2ScanRelation => ofLeaf(scan.relation)
    case scan: DataSourceV2Relation =>
      val folders = scan.table match {
        case files: FileTable => files.fileIndex.rootPaths
        case table => Option(table.properties.get(TableCatalog.PROP_LOCATION)).filter(_.nonEmpty).map(new Path(_)).toSeq
      }
      Sources(folders, hasUnknown = true)
    case table: HiveTableRelation => Sources(table.tableMeta.storage.locationUri.map(new Path(_)).toSeq, hasUnknown = true)
    case _ => Sources(Nil, hasUnknown = true)
  }
}
