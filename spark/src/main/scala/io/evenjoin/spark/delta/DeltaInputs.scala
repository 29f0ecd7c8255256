package io.evenjoin.spark.delta

import io.evenjoin.spark.shim.SinceSpark40
import io.evenjoin.spark.tableformat.{PlainParquetInputs, SnapshotFiles}
import org.apache.spark.sql.catalyst.expressions.PlanExpression
import org.apache.spark.sql.delta.{DeltaParquetFileFormat, IdMapping}
import org.apache.spark.sql.execution.{FileSourceScanExec, SparkPlan}
import scala.collection.compat._

/**
 * Reads a Delta table as plain Parquet. Delta's scan asks for a column that the table lacks whenever it needs more than
 * that: for deletion vectors, row ids and the change feed.
 */
final class DeltaInputs extends PlainParquetInputs {
  override protected def plain(operator: SparkPlan): Option[FileSourceScanExec] = operator match {
    case scan: FileSourceScanExec if DeltaPolicy.unsupportedVersion.isEmpty =>
      Some(scan.relation.fileFormat).collect { case format: DeltaParquetFileFormat if isPlain(scan, format) => format }.flatMap { format =>
        val physical = format.prepareSchemaForRead(scan.requiredSchema)
        // The fields inside a mapped column have other names in the files too, which a plain scan cannot undo.
        Option.when(physical.map(_.dataType.catalogString) == scan.requiredSchema.map(_.dataType.catalogString)) {
          val index = scan.relation.location
          val partitions = index.listFiles(scan.partitionFilters, scan.dataFilters)
          val files = SnapshotFiles(index.rootPaths.head, scan.relation.partitionSchema, partitions)
          scanOf(scan, files, scan.output.zip(physical).map { case (column, field) => column.withName(field.name) }, scan.relation.options)
        }
      }
    case _ => None
  }

  private def isPlain(scan: FileSourceScanExec, format: DeltaParquetFileFormat): Boolean =
    !format.hasTablePath && !format.isCDCRead && format.columnMappingMode != IdMapping && !SinceSpark40.isOfStream(scan) &&
      scan.requiredSchema.forall(field => format.referenceSchema.fieldNames.contains(field.name)) &&
      scan.requiredSchema.size + scan.relation.partitionSchema.size == scan.output.size &&
      !(scan.partitionFilters ++ scan.dataFilters).exists(_.exists(_.isInstanceOf[PlanExpression[_]]))
}
