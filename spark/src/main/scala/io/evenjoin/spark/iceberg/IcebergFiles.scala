package io.evenjoin.spark.iceberg

import io.evenjoin.spark.iceberg.IcebergInternals.PlannedWrite
import io.evenjoin.spark.iceberg.IcebergSnapshot.unusualType
import io.evenjoin.spark.plan.Fallback
import io.evenjoin.spark.plan.FallbackCode.{COLUMNS, FILE_FORMAT, FILE_LAYOUT, FILE_OPTIONS, TABLE_FEATURE}
import io.evenjoin.spark.tableformat.TableFiles
import io.evenjoin.storage.tableformat.{DataFolder, FieldId, ForcedWrites, NewDataFiles}
import java.util.OptionalInt
import org.apache.hadoop.conf.Configuration
import org.apache.iceberg.hadoop.HadoopConfigurable
import org.apache.iceberg.{DataFile, DataFiles, FileFormat, MetricsConfig, PartitionData, SerializableTable, SortOrder}
import org.apache.iceberg.TableProperties._
import org.apache.iceberg.encryption.PlaintextEncryptionManager
import org.apache.iceberg.spark.{SparkSchemaUtil, SparkSQLProperties, SparkWriteOptions}
import org.apache.iceberg.types.{Type, TypeUtil}
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.expressions.{Alias, Expression, GetStructField, Literal}
import org.apache.spark.sql.catalyst.plans.logical.{LogicalPlan, Project}
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.connector.write.Write
import org.apache.spark.sql.types.{DataType, StringType, StructType}
import scala.collection.compat._
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

/** The data files of one write to an Iceberg table: what they must hold, and their entries for the manifests. */
final class IcebergFiles private (write: PlannedWrite) extends TableFiles {
  private val table = write.table
  private val spec = table.specs.get(write.settings.outputSpecId)
  private val fields = spec.fields.asScala.toSeq

  override protected val output: NewDataFiles = {
    val objects = new IcebergObjects(SerializableTable.copyOf(table).io)
    val folder = new DataFolder(table.locationProvider.newDataLocation(_), IcebergFiles.hadoopOf(table), objects)
    // Others may read the table with an older Iceberg than this session's.
    new NewDataFiles(
      s"the Iceberg table ${table.name}",
      folder,
      layout => FieldId.annotate(layout.withVersion1Encodings, idsIn(write.schema.asStruct)))
  }

  /** Once the write has run: its files' entries. */
  def entries: Seq[DataFile] = {
    val metrics = new FileMetrics(write.schema, MetricsConfig.forTable(table))
    files.map { case (location, file) =>
      val partition = new PartitionData(spec.partitionType)
      file.partition.asScala.zipWithIndex.foreach { case (text, i) => partition.set(i, PartitionValue.parse(text, partition.getType(i))) }
      DataFiles.builder(spec)
        .withPath(location)
        .withFormat(FileFormat.PARQUET)
        .withPartition(partition)
        .withFileSizeInBytes(file.bytes)
        .withMetrics(metrics.of(file))
        .withSplitOffsets(file.statistics.rowGroupOffsets)
        .withSortOrder(SortOrder.unsorted)
        .build()
    }
  }

  /** For the time of Iceberg's commit. Empty unless its metadata lies on a local disk. */
  def forceWrites(): List[ForcedWrites] =
    (IcebergFiles.hadoopOf(table) :: IcebergInternals.versionHintSettings(table).toScala.toList)
      .filter(MetadataFolder.filesOf(table, _).areLocal).map(ForcedWrites.in(_))

  /** Once Iceberg has committed: forces its metadata to disk. */
  def forceCommit(): Unit = MetadataFolder.filesOf(table, IcebergFiles.hadoopOf(table)).forceCommitted(output)

  override protected def partitionFields: Seq[String] = fields.map(_.name)

  /** Spark's analyzer has put the check of each required column into the query. */
  override protected def rows(query: LogicalPlan): LogicalPlan = {
    val columns = query.output.zip(write.schema.columns.asScala).map { case (column, field) => Alias(column, field.name)() }
    val values = fields.map { field =>
      if (field.transform.isVoid) Literal(null, StringType)
      else PartitionValue.of(source(field.sourceId, query), field.transform, write.schema.findType(field.sourceId))
    }
    Project(columns ++ values.map(Alias(_, "partition")()), query)
  }

  /** The column, or the field of a struct, that has this id. */
  private def source(id: Int, query: LogicalPlan): Expression = {
    def position(in: Type) = in.asStructType.fields.asScala.indexWhere(_.fieldId == id)
    Option(TypeUtil.indexParents(write.schema.asStruct).get(id)) match {
      case Some(parent) => GetStructField(source(parent, query), position(write.schema.findType(parent)))
      case None => query.output(position(write.schema.asStruct))
    }
  }

  private def idsIn(outer: Type): java.util.List[FieldId] =
    if (!outer.isNestedType) java.util.List.of()
    else outer.asNestedType.fields.asScala.map(field => new FieldId(OptionalInt.of(field.fieldId), idsIn(field.`type`))).asJava
}

object IcebergFiles extends SQLConfHelper {

  /** The files of a write, or why ours would not be what Iceberg's writer makes. */
  def of(write: Write, columns: StructType, options: Map[String, String]): Either[Fallback, IcebergFiles] =
    if (!IcebergInternals.isTestedVersion) Left(TABLE_FEATURE.because(s"this jar was not built for Iceberg ${IcebergInternals.version}"))
    else {
      val planned = IcebergInternals.planned(write)
      unsupportedFiles(planned, CaseInsensitiveMap(options)).orElse(unsupportedColumns(planned, columns)).toLeft(new IcebergFiles(planned))
    }

  private[iceberg] def hadoopOf(table: org.apache.iceberg.Table): Configuration =
    Some(table.io).collect { case io: HadoopConfigurable => io.getConf }.flatMap(Option(_))
      .getOrElse(SparkSession.active.sessionState.newHadoopConf())

  private def unsupportedFiles(write: PlannedWrite, options: Map[String, String]): Option[Fallback] = {
    val properties = write.table.properties.asScala
    val distribution = options.get(SparkWriteOptions.DISTRIBUTION_MODE)
      .orElse(conf.getAllConfs.get(SparkSQLProperties.DISTRIBUTION_MODE))
      .orElse(properties.get(WRITE_DISTRIBUTION_MODE))
    def mayBeEncrypted =
      !write.table.encryption.isInstanceOf[PlaintextEncryptionManager] || hadoopOf(write.table).get("parquet.crypto.factory.class") != null
    def isZstd = "zstd".equalsIgnoreCase(write.settings.writeProperties.get(PARQUET_COMPRESSION))
    // hash asks for few files in each partition, which our writer gives without that shuffle.
    def shuffles = write.table.spec.isPartitioned && distribution.exists(mode => !Seq("none", "hash").exists(mode.equalsIgnoreCase))
    if (write.settings.dataFileFormat != FileFormat.PARQUET) Some(FILE_FORMAT.because("it is not Parquet"))
    else if (mayBeEncrypted) Some(FILE_OPTIONS.because("it may be encrypted"))
    else if (!isZstd) Some(FILE_OPTIONS.because(s"its $PARQUET_COMPRESSION is not zstd"))
    else if (write.table.sortOrder.isSorted) Some(FILE_LAYOUT.because("the table has a sort order"))
    else if (shuffles) Some(FILE_LAYOUT.because(s"its $WRITE_DISTRIBUTION_MODE asks for a shuffle of the result"))
    else properties.collectFirst {
      case (key @ WRITE_LOCATION_PROVIDER_IMPL, _) => FILE_OPTIONS.because(s"it has its own $key")
      case (key, value) if key.startsWith(PARQUET_BLOOM_FILTER_COLUMN_ENABLED_PREFIX) && value.equalsIgnoreCase("true") =>
        FILE_OPTIONS.because(s"it has its own $key")
    }
  }

  /**
   * A table that accepts any schema leaves it to the writer to convert the query's types, and to do without columns.
   */
  private def unsupportedColumns(write: PlannedWrite, columns: StructType): Option[Fallback] = {
    val sources = write.table.specs.get(write.settings.outputSpecId).fields.asScala.filterNot(_.transform.isVoid).map(_.sourceId)
    unusualType(write.schema).map(found => COLUMNS.because(s"it has a column of the type $found")).orElse {
      val fits = DataType.equalsStructurally(SparkSchemaUtil.convert(write.schema), columns, ignoreNullability = true) &&
        sources.forall(write.schema.findType(_) != null)
      Option.unless(fits)(COLUMNS.because("its columns are not those of the table"))
    }
  }
}
