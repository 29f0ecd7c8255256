package io.evenjoin.spark.iceberg

import io.evenjoin.spark.tableformat.{FieldSearch, PlainSnapshot, SnapshotFiles}
import io.evenjoin.storage.store.ObjectStores
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.{FileStatus, Path}
import org.apache.iceberg.{FileContent, FileFormat, FileScanTask, MetadataColumns, Schema, Table}
import org.apache.iceberg.hadoop.HadoopFileIO
import org.apache.iceberg.io.{FileIO, ResolvingFileIO}
import org.apache.iceberg.types.{Type => IcebergType, Types, TypeUtil}
import org.apache.parquet.schema.LogicalTypeAnnotation._
import org.apache.parquet.schema.PrimitiveType
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName._
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.execution.datasources.PartitionDirectory
import org.apache.spark.sql.execution.datasources.parquet.ParquetUtils
import org.apache.spark.sql.types._
import scala.collection.compat._
import scala.jdk.CollectionConverters._

/** Decides whether a scan of Parquet files gives exactly the rows of an Iceberg table, for SQL and the command line. */
object IcebergSnapshot {

  /** The types that Spark's Parquet reader and writer, and so ours, store just as Iceberg does. */
  private val PlainTypes = {
    import IcebergType.TypeID._
    Set(BOOLEAN, INTEGER, LONG, FLOAT, DOUBLE, DECIMAL, DATE, TIMESTAMP, STRING, BINARY, STRUCT, LIST, MAP)
  }

  /** Iceberg's reader does so whatever the session's settings for Spark's own files say. */
  private val AsInIceberg = Map(
    "datetimeRebaseMode" -> "CORRECTED",
    "int96RebaseMode" -> "CORRECTED",
    "ignoreCorruptFiles" -> "false",
    "ignoreMissingFiles" -> "false")

  /**
   * @param columns some or all of the schema's, with Spark's types
   * @param isHadoops whether Hadoop's clients read the file at a location. Any other is read through the table's client.
   */
  def asPlain(
      spark: SparkSession,
      hadoop: Configuration,
      table: Table,
      schema: Schema,
      columns: StructType,
      files: java.util.List[FileScanTask],
      isHadoops: java.util.function.Predicate[String]): Option[PlainSnapshot] = {
    val tasks = files.asScala.toVector
    val ofClient = tasks.map(_.file.location).filterNot(isHadoops.test)
    val withDeletes = tasks.filterNot(_.deletes.isEmpty)
    val needsClient = ofClient.nonEmpty || withDeletes.nonEmpty
    val isPossible = hasPlainColumns(schema) && tasks.forall(isPlain) && ofClient.forall(isObject) &&
      (withDeletes.isEmpty || tasks.distinctBy(_.file.location).size == tasks.size)

    withIds(columns, schema.asStruct).filter(_ => isPossible).flatMap { keys =>
      def pathOf(task: FileScanTask) = {
        val path = new Path(task.file.location)
        if (isHadoops.test(task.file.location)) path.getFileSystem(hadoop).makeQualified(path) else path
      }
      val listed = tasks.map(task => new FileStatus(task.file.fileSizeInBytes, false, 0, 0, 0, pathOf(task)))
      val index = SnapshotFiles(new Path(table.location), new StructType, Seq(PartitionDirectory(InternalRow.empty, listed.toArray)))
      val schemes = ofClient.map(new Path(_).toUri.getScheme).toSet
      val client = if (needsClient) TableFileSystem.settings(table.io, schemes.asJava).asScala.toMap else Map.empty[String, String]
      val deletes = withDeletes.map(task => pathOf(task) -> new PositionDeletes(task.file.location, java.util.List.copyOf(task.deletes))).toMap
      val search = FieldSearch(keys, (leaf, wanted) => typeOf(leaf).contains(wanted), key => isNullIfAbsent(schema.asStruct.field(key.name), table))
      PlainSnapshot(spark, index, columns, settingsOfCatalog(hadoop, spark) ++ client ++ AsInIceberg)
        .finding(search)
        .map(plain => if (deletes.isEmpty) plain else plain.without(file => deletes.get(file.getPath)))
    }
  }

  /** Whether a table's client hands a location to Hadoop's. Another client may have credentials that those lack. */
  def usesHadoop(client: FileIO, location: String): Boolean = client match {
    case resolving: ResolvingFileIO => resolving.ioClass(location) == classOf[HadoopFileIO]
    case other => other.getClass == classOf[HadoopFileIO]
  }

  private[iceberg] def unusualType(schema: Schema): Option[IcebergType] =
    TypeUtil.indexById(schema.asStruct).values.asScala.map(_.`type`).find(found => !PlainTypes(found.typeId))

  /** Whether the task is an unencrypted Parquet file whose deletes, if any, go by position. */
  private def isPlain(task: FileScanTask): Boolean =
    !task.isDataTask && task.file.format == FileFormat.PARQUET && task.file.keyMetadata == null &&
      task.deletes.asScala.forall(deletes => deletes.content == FileContent.POSITION_DELETES && deletes.keyMetadata == null)

  /** Hadoop would drop the second of two slashes in a row, and so name another object. */
  private def isObject(location: String): Boolean = Some(new Path(location)).exists(path => ObjectStores.has(path.toUri) && path.toString == location)

  private def hasPlainColumns(schema: Schema): Boolean =
    unusualType(schema).isEmpty && schema.columns.asScala.forall(column => !MetadataColumns.isMetadataColumn(column.fieldId))

  /** Otherwise Iceberg gives it a default or its partition's value, or fails. */
  private def isNullIfAbsent(column: Types.NestedField, table: Table): Boolean =
    column.isOptional && column.initialDefault == null && !table.specs.values.asScala.exists(_.identitySourceIds.contains(column.fieldId))

  private def withIds(columns: StructType, all: Types.StructType): Option[StructType] = {
    val fields = columns.flatMap { column =>
      for (field <- Option(all.field(column.name)); inner <- typeWithIds(column.dataType, field.`type`))
        yield StructField(column.name, inner, metadata = new MetadataBuilder().putLong(ParquetUtils.FIELD_ID_METADATA_KEY, field.fieldId.toLong).build())
    }
    Option.when(fields.size == columns.size)(StructType(fields))
  }

  private def typeWithIds(ofSpark: DataType, ofIceberg: IcebergType): Option[DataType] = (ofSpark, ofIceberg) match {
    case (struct: StructType, all: Types.StructType) => withIds(struct, all)
    case (array: ArrayType, list: Types.ListType) => typeWithIds(array.elementType, list.elementType).map(ArrayType(_))
    case (map: MapType, entries: Types.MapType) =>
      for (key <- typeWithIds(map.keyType, entries.keyType); value <- typeWithIds(map.valueType, entries.valueType)) yield MapType(key, value)
    case _ => Option.when(ofIceberg.isPrimitiveType)(ofSpark)
  }

  /** The type that Iceberg stores so. A column that has been promoted since has another. */
  private def typeOf(stored: PrimitiveType): Option[DataType] =
    PartialFunction.condOpt((stored.getPrimitiveTypeName, stored.getLogicalTypeAnnotation)) {
      case (BOOLEAN, null) => BooleanType
      case (INT32, null) => IntegerType
      case (INT32, int: IntLogicalTypeAnnotation) if int.isSigned => IntegerType
      case (INT64, null) => LongType
      case (INT64, int: IntLogicalTypeAnnotation) if int.isSigned => LongType
      case (FLOAT, null) => FloatType
      case (DOUBLE, null) => DoubleType
      case (BINARY, null) => BinaryType
      case (_, _: StringLogicalTypeAnnotation) => StringType
      case (_, _: DateLogicalTypeAnnotation) => DateType
      case (_, decimal: DecimalLogicalTypeAnnotation) if decimal.getPrecision <= DecimalType.MAX_PRECISION =>
        DecimalType(decimal.getPrecision, decimal.getScale)
      case (_, time: TimestampLogicalTypeAnnotation) if time.getUnit == TimeUnit.MICROS =>
        if (time.isAdjustedToUTC) TimestampType else TimestampNTZType
    }

  /** A catalog may have Hadoop settings of its own. A scan passes its options on to Hadoop. */
  private def settingsOfCatalog(hadoop: Configuration, spark: SparkSession): Map[String, String] = {
    val session = spark.sessionState.newHadoopConf()
    hadoop.asScala.collect {
      case entry if !entry.getKey.startsWith("spark.") && entry.getValue != session.getRaw(entry.getKey) => entry.getKey -> entry.getValue
    }.toMap
  }
}
