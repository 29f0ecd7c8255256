package io.evenjoin.spark.sql

import io.evenjoin.spark.scan.{RealPaths, ScannedFiles}
import io.evenjoin.spark.shim.CachedPlans
import io.evenjoin.spark.statement.MicroBatch
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTablePartition, HiveTableRelation}
import org.apache.spark.sql.catalyst.expressions.UserDefinedExpression
import org.apache.spark.sql.catalyst.plans.logical.{LeafNode, LocalRelation, LogicalPlan, ScriptTransformation}
import org.apache.spark.sql.execution.{ExternalRDD, LogicalRDD}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{CatalogFileIndex, FileIndex, InMemoryFileIndex, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation, FileTable}
import scala.util.Try

/** Tells whether a query's rows may come from the folder that it writes. */
private final class OwnInput(spark: SparkSession, root: Path, real: RealPaths) {

  /** @param written the query before the optimizer, which drops the sources that are empty in this run, and makes local rows of its own */
  def isPossible(query: LogicalPlan, written: Option[LogicalPlan]): Boolean =
    written.exists(plan => OwnInput.hasRowsOfAProgram(plan) || ScannedFiles.indexes(plan).exists(index => overlaps(index.rootPaths))) || mayRead(query)

  private def mayRead(query: LogicalPlan): Boolean =
    ScannedFiles.withoutStages(query).collectWithSubqueries { case leaf: LeafNode => leaf }.exists {
      case MicroBatch(ofStream) => mayRead(ofStream)
      // A checkpoint has forgotten where its rows came from.
      case _: LogicalRDD | _: ExternalRDD[_] => true
      case cached: InMemoryRelation => mayRead(CachedPlans.of(cached))
      case scan: LogicalRelation => ScannedFiles.indexes(scan).exists(overlaps)
      case scan: DataSourceV2ScanRelation => mayRead(scan.relation)
      case scan: DataSourceV2Relation => Some(scan.table).collect { case files: FileTable => files.fileIndex }.exists(overlaps)
      case table: HiveTableRelation => overlaps(table.tableMeta, table.prunedPartitions)
      case _ => false
    }

  /** Any local file, or folder above it, may be a link, and any folder of a viewfs may be mounted. */
  private def overlaps(index: FileIndex): Boolean = overlaps(index.rootPaths) || (index match {
    case listed: InMemoryFileIndex if index.rootPaths.exists(path => path.toUri.getScheme == "file" || RealPaths.isMounted(path)) =>
      FolderTarget.overlaps(real.ofFolder(root), listed.allFiles().map(file => real.ofFile(file.getPath)))
    case unlisted: CatalogFileIndex => overlaps(unlisted.table, None)
    case _ => false
  })

  private def overlaps(folders: Seq[Path]): Boolean =
    FolderTarget.overlaps(root, folders) || FolderTarget.overlaps(real.ofFolder(root), folders.map(real.ofFolder))

  /** A partition may lie anywhere. A metastore may refuse to list them all. */
  private def overlaps(table: CatalogTable, selected: Option[Seq[CatalogTablePartition]]): Boolean = {
    def all = if (table.partitionColumnNames.isEmpty) Nil else spark.sessionState.catalog.listPartitions(table.identifier)
    Try(selected.getOrElse(all)).toOption.forall { partitions =>
      overlaps((table.storage +: partitions.map(_.storage)).flatMap(_.locationUri).map(new Path(_)))
    }
  }
}

private object OwnInput {

  /** By name, since they differ between lines of Spark. */
  private val Generators = Set("MapPartitions", "MapInPandas", "MapInArrow", "PythonMapInArrow", "PythonUDTF", "PythonTable") ++
    Set("MapGroups", "CoGroup", "FlatMapGroupsInPandas", "FlatMapGroupsInArrow", "FlatMapCoGroupsInPandas", "FlatMapCoGroupsInArrow")

  /** A user's function may read any folder. */
  def hasFunctions(written: LogicalPlan): Boolean = written.collectWithSubqueries { case node => node }.exists { node =>
    node.isInstanceOf[ScriptTransformation] || node.expressions.exists(_.exists(_.isInstanceOf[UserDefinedExpression]))
  }

  /**
   * Whether a query has rows that the user's program has made, and may have read from anywhere. Those of a VALUES clause
   * have a place in the text of their statement.
   */
  def hasRowsOfAProgram(written: LogicalPlan): Boolean = written.collectWithSubqueries { case node => node }.exists {
    case rows: LocalRelation => rows.origin.line.isEmpty
    case scan: DataSourceV2Relation => Generators(scan.table.getClass.getSimpleName)
    case node => Generators(node.nodeName) || node.expressions.exists(part => Generators(part.nodeName))
  }
}
