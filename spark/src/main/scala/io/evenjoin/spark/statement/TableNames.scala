package io.evenjoin.spark.statement

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.HiveTableRelation
import org.apache.spark.sql.catalyst.plans.logical.{
  CTERelationRef,
  LeafNode,
  LocalRelation,
  LogicalPlan,
  OneRowRelation,
  Range
}
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}

/** The tables that an analysed query reads, by names that stay the same when they get other files or columns. */
private[spark] object TableNames {

  /** None stands for a source that may read anything, such as an RDD or a connector. */
  def in(query: LogicalPlan): Seq[Option[String]] = query.collectWithSubqueries { case leaf: LeafNode =>
    leaf
  }.flatMap {
    case _: Range | _: OneRowRelation | _: LocalRelation | _: CTERelationRef => Nil
    case scan: LogicalRelation =>
      Seq(Some(scan.relation).collect { case files: HadoopFsRelation =>
        scan.catalogTable.fold(pathsOf(files))(_.qualifiedName)
      })
    case scan: HiveTableRelation => Seq(Some(scan.tableMeta.qualifiedName))
    case scan: DataSourceV2Relation =>
      Seq(Some(scan.table).collect {
        case files: FileTable => Option(scan.options.get("path")).getOrElse(files.fileIndex.rootPaths.mkString(","))
        case table if table.getClass.getName.matches("org\\.apache\\.(iceberg|spark\\.sql\\.delta)\\..*") => table.name
      })
    case MicroBatch(_) => Seq(SparkSession.getActiveSession.flatMap(MicroBatch.runningBatch))
    case _ => Seq(None)
  }

  /** A pattern stands for whatever it matches. */
  private def pathsOf(files: HadoopFsRelation): String =
    CaseInsensitiveMap(files.options).get(
      "path"
    ).filter(_.exists("*?[{".contains(_))).getOrElse(files.location.rootPaths.map(_.toString).sorted.mkString(","))
}
