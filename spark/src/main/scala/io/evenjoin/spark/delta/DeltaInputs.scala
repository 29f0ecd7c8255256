package io.evenjoin.spark.delta

import io.evenjoin.spark.shim.SinceSpark40
import io.evenjoin.spark.tableformat.{DeletedRows, FieldSearch, PlainParquetInputs, PlainSnapshot, SnapshotFiles}
import java.util.function.LongPredicate
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.catalyst.expressions.{Alias, Attribute, AttributeSet, EqualTo, Expression, Literal, PlanExpression}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.delta.{DeltaParquetFileFormat, IdMapping, RowIndexFilter, RowIndexFilterType}
import org.apache.spark.sql.delta.DeltaParquetFileFormat.{FILE_ROW_INDEX_FILTER_ID_ENCODED, FILE_ROW_INDEX_FILTER_TYPE, IS_ROW_DELETED_COLUMN_NAME}
import org.apache.spark.sql.delta.actions.DeletionVectorDescriptor
import org.apache.spark.sql.delta.deletionvectors.StoredBitmap
import org.apache.spark.sql.delta.storage.dv.HadoopFileSystemDVStore
import org.apache.spark.sql.execution.{FileSourceScanExec, SparkPlan}
import org.apache.spark.sql.execution.datasources.FileStatusWithMetadata
import scala.collection.compat._

/**
 * Reads a Delta table as plain Parquet. Delta's scan asks for a column that the table lacks whenever it needs more than
 * that: for deletion vectors, row ids and the change feed. We take only the first, where a filter drops the marked rows.
 */
final class DeltaInputs extends PlainParquetInputs {
  private val Kept = Literal(RowIndexFilter.KEEP_ROW_VALUE)

  override protected def plain(operator: SparkPlan, filters: Seq[Expression], used: AttributeSet): Option[SparkPlan] = operator match {
    case scan: FileSourceScanExec if DeltaPolicy.unsupportedVersion.isEmpty =>
      Some(scan.relation.fileFormat).collect { case format: DeltaParquetFileFormat if isPlain(scan, format) => format }
        .flatMap(plain(scan, _, filters, used))
    case _ => None
  }

  private def plain(scan: FileSourceScanExec, format: DeltaParquetFileFormat, filters: Seq[Expression], used: AttributeSet): Option[SparkPlan] = {
    val (own, ofFile) = scan.output.splitAt(scan.requiredSchema.size + scan.relation.partitionSchema.size)
    val (read, partitionColumns) = own.splitAt(scan.requiredSchema.size)
    val (columns, others) = read.zip(scan.requiredSchema).map { case (column, field) => column.withName(field.name) }
      .partition(column => format.referenceSchema.fieldNames.contains(column.name))
    val mark = others.find(column => column.name == IS_ROW_DELETED_COLUMN_NAME && filters.exists(_.semanticEquals(EqualTo(column, Kept))))
    val position = others.find(column => mark.nonEmpty && column.name == PlainSnapshot.Position)
    // With deletion vectors, Delta asks for all of a row's metadata, whether or not anything reads it.
    val metadata = AttributeSet(others ++ ofFile) -- AttributeSet(mark.toSeq ++ position)
    val isKnown = mark.nonEmpty == format.hasTablePath &&
      (if (mark.isEmpty) metadata.isEmpty else metadata.intersect(used).isEmpty)
    for {
      snapshot <- if (isKnown) snapshotOf(scan, format, columns) else None
      if snapshot.files.partitions.flatMap(_.files).forall(file => mark.isEmpty || dropsMarkedRows(file))
    } yield {
      val live = format.tablePath.fold(snapshot) { table =>
        snapshot.without(_.metadata.get(FILE_ROW_INDEX_FILTER_ID_ENCODED).map(vector => DeletionVector(table, vector.toString)))
      }
      val stored = columns.zip(snapshot.stored).map { case (column, field) => column.withName(field.name) }
      val output = own.filterNot(metadata.contains)
        .map(column => if (mark.exists(_.semanticEquals(column))) Alias(Kept, column.name)(column.exprId) else column)
      scanOf(scan, live, stored ++ position, partitionColumns, output)
    }
  }

  private def snapshotOf(scan: FileSourceScanExec, format: DeltaParquetFileFormat, columns: Seq[Attribute]): Option[PlainSnapshot] = {
    val logical = DataTypeUtils.fromAttributes(columns)
    val physical = format.prepareSchemaForRead(logical)
    def snapshot(stored: Seq[Attribute]) = {
      val index = scan.relation.location
      val files = SnapshotFiles(index.rootPaths.head, scan.relation.partitionSchema, index.listFiles(scan.partitionFilters, scan.dataFilters))
      PlainSnapshot(scan.session, files, DataTypeUtils.fromAttributes(stored), scan.relation.options)
    }
    // Only the footers show where an id is. And the fields inside a mapped column have other names in the files too.
    if (format.columnMappingMode != IdMapping && physical.map(_.dataType.catalogString) == logical.map(_.dataType.catalogString))
      Some(snapshot(columns.zip(physical).map { case (column, field) => column.withName(field.name) }))
    else snapshot(columns).finding(FieldSearch(physical, (_, _) => true, _.nullable))
  }

  private def dropsMarkedRows(file: FileStatusWithMetadata): Boolean =
    file.metadata.get(FILE_ROW_INDEX_FILTER_TYPE) == file.metadata.get(FILE_ROW_INDEX_FILTER_ID_ENCODED).map(_ => RowIndexFilterType.IF_CONTAINED)

  private def isPlain(scan: FileSourceScanExec, format: DeltaParquetFileFormat): Boolean =
    !format.isCDCRead && !SinceSpark40.isOfStream(scan) && !format.referenceSchema.fieldNames.exists(PlainSnapshot.isReserved) &&
      !(scan.partitionFilters ++ scan.dataFilters).exists(_.exists(_.isInstanceOf[PlanExpression[_]]))
}

/** A data file's deletion vector, which Delta's own library reads. */
private final case class DeletionVector(table: String, descriptor: String) extends DeletedRows.OfFile {
  override def load(hadoop: Configuration): LongPredicate = {
    val rows = StoredBitmap.create(DeletionVectorDescriptor.deserializeFromBase64(descriptor), new Path(table)).load(new HadoopFileSystemDVStore(hadoop))
    row => rows.contains(row)
  }
}
