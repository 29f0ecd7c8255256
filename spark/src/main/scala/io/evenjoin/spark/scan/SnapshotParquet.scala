package io.evenjoin.spark.scan

import io.evenjoin.storage.scan.{FieldRenames, FooterCache}
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionedFile
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructType}

/**
 * What a file calls a table's fields.
 *
 * @param schema the table's columns under their names in the file. One that the file lacks has a name that it lacks too.
 * @param renames the way back, for our reader
 */
final case class StoredNames(schema: StructType, renames: FieldRenames)

/**
 * Spark's Parquet format for the files of an Iceberg or Delta table, which may have other names for its fields.
 *
 * @param columns the table's columns
 * @param names of the files that have other names
 */
final class SnapshotParquet(
    @transient private val columns: StructType,
    @transient private val names: Map[Path, StoredNames],
    @transient val footers: FooterCache)
    extends ParquetFileFormat {

  def this() = this(new StructType, Map.empty, FooterCache.NONE)

  def renames(file: Path): FieldRenames = names.get(file).fold(FieldRenames.NONE)(_.renames)

  /** A filter has the table's names, so the files with other names get none. */
  override def buildReaderWithPartitionValues(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      hadoop: Configuration): PartitionedFile => Iterator[InternalRow] = {
    // Spark writes the columns into the configuration, so each reader needs its own.
    def reader(schema: StructType, offered: Seq[Filter]) = TrustedPushdown.reader(spark, offered, options, hadoop) {
      super.buildReaderWithPartitionValues(spark, dataSchema, partitionSchema, schema, _, options, _)
    }
    val schemas = names.values.map(_.schema).toVector.distinct
    val readers = (reader(requiredSchema, filters) +: schemas.map(stored => reader(asStored(requiredSchema, columns, stored), Nil))).toArray
    if (names.isEmpty) readers(0)
    else {
      val numbers = new java.util.HashMap[String, Integer]
      names.foreach { case (file, stored) => numbers.put(file.toString, schemas.indexOf(stored.schema) + 1) }
      val shared = spark.sparkContext.broadcast(numbers)
      file => readers(shared.value.getOrDefault(file.toPath.toString, 0))(file)
    }
  }

  private def asStored(some: StructType, all: StructType, stored: StructType): StructType = StructType(some.map { field =>
    val index = all.fieldNames.indexOf(field.name)
    if (index < 0) field else field.copy(stored(index).name, typeAsStored(field.dataType, all(index).dataType, stored(index).dataType))
  })

  private def typeAsStored(some: DataType, all: DataType, stored: DataType): DataType = (some, all, stored) match {
    case (part: StructType, whole: StructType, own: StructType) => asStored(part, whole, own)
    case (part: ArrayType, whole: ArrayType, own: ArrayType) =>
      part.copy(elementType = typeAsStored(part.elementType, whole.elementType, own.elementType))
    case (part: MapType, whole: MapType, own: MapType) =>
      part.copy(typeAsStored(part.keyType, whole.keyType, own.keyType), typeAsStored(part.valueType, whole.valueType, own.valueType))
    case _ => some
  }
}
