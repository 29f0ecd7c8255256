package io.evenjoin.spark.tableformat

import io.evenjoin.spark.scan.{Footers, SnapshotParquet, StoredNames}
import io.evenjoin.storage.scan.{FieldRenames, Footer, FooterCache, InputFile}
import java.util.Optional
import java.util.concurrent.ConcurrentHashMap
import org.apache.hadoop.conf.Configuration
import org.apache.parquet.format.{FileMetaData, RowGroup, SchemaElement}
import org.apache.parquet.format.converter.ParquetMetadataConverter
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.execution.datasources.{FileIndex, FileStatusWithMetadata, HadoopFsRelation, PartitionDirectory}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.types.{IntegerType, LongType, StructType}
import scala.collection.compat._
import scala.jdk.CollectionConverters._

/**
 * A snapshot of an Iceberg or Delta table as a scan of Parquet files, which our reader and Spark's can both run. If it has
 * deleted rows, the scan has two further columns for the filter that drops them.
 *
 * {{{
 *   the stored columns | the row's position | the partition columns | the file's number
 * }}}
 */
final case class PlainSnapshot(
    spark: SparkSession,
    files: SnapshotFiles,
    stored: StructType,
    options: Map[String, String],
    format: SnapshotParquet = new SnapshotParquet,
    deleted: Option[DeletedRows] = None) {

  /** @param index `files`, or one that lists the same */
  def relation(index: FileIndex): HadoopFsRelation = HadoopFsRelation(index, files.partitionSchema, stored, None, format, options)(spark)

  /** The filter that the scan's rows must pass, if any are deleted. */
  def isLive(output: Seq[Attribute]): Option[Expression] = deleted.map(IsLiveRow(output.last, output(stored.size - 1), _))

  /**
   * Reads every footer, since a table may have forgotten the schema under which a file was written. None if only the
   * format can read one of the files.
   */
  def finding(search: FieldSearch): Option[PlainSnapshot] = {
    val footers = FooterCache.ofSnapshot(PlainSnapshot.FooterBytes)
    val bySchema = new ConcurrentHashMap[java.util.List[SchemaElement], Option[StoredNames]]
    def namesIn(footer: Footer) = bySchema.computeIfAbsent(footer.schema, schema => {
      val parsed = new ParquetMetadataConverter().fromParquetMetadata(new FileMetaData(1, schema, 0, java.util.List.of[RowGroup]()))
      search.in(parsed.getFileMetaData.getSchema, stored)
    })
    val listed = files.partitions.flatMap(_.files).toVector
    val inputs = listed.map(file => new InputFile(file.getPath.toUri, file.getLen))
    val found = Footers.onDriver[Option[StoredNames]](inputs.asJava, hadoop, (file, settings) =>
      footers.inspect[Option[StoredNames]](file, settings, footer => Optional.of(namesIn(footer))).orElse(None)).asScala
    val same = StoredNames(stored, FieldRenames.NONE)
    val others = listed.zip(found).collect { case (file, Some(names)) if names != same => file.getPath -> names }.toMap
    Option.when(!found.contains(None)) {
      // All Parquet formats compare equal, and Spark would take two scans for one in which a name means different fields.
      copy(format = new SnapshotParquet(stored, others, footers), options = options + ("evenjoin.fields" -> search.keys.json))
    }
  }

  /** Leaves out some rows of some files. */
  def without(deletes: FileStatusWithMetadata => Option[DeletedRows.OfFile]): PlainSnapshot = {
    val found = new java.util.ArrayList[DeletedRows.OfFile]
    def numberOf(file: FileStatusWithMetadata) = deletes(file).filter(found.add).fold(DeletedRows.NONE)(_ => found.size - 1)
    val partitions = for (partition <- files.partitions.toVector; file <- partition.files)
      yield PartitionDirectory(InternalRow.fromSeq(partition.values.toSeq(files.partitionSchema) :+ numberOf(file)), Seq(file))
    copy(
      files = SnapshotFiles(files.root, files.partitionSchema.add(PlainSnapshot.FileNumber, IntegerType), partitions),
      stored = stored.add(PlainSnapshot.Position, LongType),
      deleted = Some(new DeletedRows(spark.sparkContext, hadoop, found)))
  }

  private def hadoop: Configuration = spark.sessionState.newHadoopConfWithOptions(options)
}

object PlainSnapshot {
  private[tableformat] val Prefix = "_evenjoin_snapshot_"

  val FileNumber: String = Prefix + "file"

  /** Spark's reader fills a column of this name with the rows' positions, and so does ours. */
  val Position: String = ParquetFileFormat.ROW_INDEX_TEMPORARY_COLUMN_NAME

  private val FooterBytes = 16L << 20

  def isReserved(name: String): Boolean = name.equalsIgnoreCase(Position) || name.regionMatches(true, 0, Prefix, 0, Prefix.length)
}
