package io.evenjoin.spark.packed

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.scan.{RealPaths, ScannedFiles}
import io.evenjoin.spark.shim.WriteCommands
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, ExternalCatalogUtils}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/**
 * Refuses an overwrite that would delete a result which it reads through [[ResultSource]]. Spark empties a folder before it
 * runs the query. Its own check knows no packed result, and covers only `INSERT OVERWRITE` of a table.
 */
private[spark] final class KeepReadResults(spark: SparkSession) extends (LogicalPlan => Unit) {
  override def apply(statement: LogicalPlan): Unit =
    for {
      (emptied, query) <- statement.collect(Function.unlift(overwrite))
      result <- ScannedFiles.indexes(query).collect { case listed: ListedFiles => listed.result }
      if holds(emptied, result)
    } throw new EvenJoinException(
      ErrorCode.UNSUPPORTED_WRITE,
      s"The statement would delete the result in ${result.path}, which it reads.",
      "Write to another folder.")

  /** The folder that a command empties first, and its query. */
  private def overwrite(command: LogicalPlan): Option[(Path, LogicalPlan)] = command match {
    case write: InsertIntoHadoopFsRelationCommand if write.mode == SaveMode.Overwrite =>
      val static = write.partitionColumns.flatMap { column =>
        write.staticPartitions.get(column.name).map(ExternalCatalogUtils.getPartitionPathString(column.name, _))
      }
      if (WriteCommands.overwritesDynamically(write)) None else Some(static.foldLeft(write.outputPath)(new Path(_, _)) -> write.query)
    // Spark has had it since 4.1.
    case _ if command.nodeName == "SaveAsV1TableCommand" =>
      val catalog = spark.sessionState.catalog
      Some(command.productIterator.toList).collect {
        case List(table: CatalogTable, SaveMode.Overwrite, query: LogicalPlan) if catalog.tableExists(table.identifier) =>
          catalog.getTableMetadata(table.identifier).storage.locationUri.map(new Path(_) -> query)
      }.flatten
    case _ => None
  }

  private def holds(folder: Path, result: ResultFolder): Boolean = {
    val real = new RealPaths(result.hadoop)
    Seq(folder -> result.path, real.ofFolder(folder) -> real.ofFolder(result.path)).exists { case (outer, inner) =>
      Iterator.iterate(inner)(_.getParent).takeWhile(_ != null).contains(outer)
    }
  }
}
