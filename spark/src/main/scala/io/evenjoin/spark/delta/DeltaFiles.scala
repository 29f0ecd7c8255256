package io.evenjoin.spark.delta

import io.evenjoin.spark.parquet.ParquetLayouts
import io.evenjoin.spark.tableformat.TableFiles
import io.evenjoin.storage.parquet.{DataFile, FileOptions}
import io.evenjoin.storage.tableformat.{DataFolder, FieldId, NewDataFiles}
import java.util.OptionalInt
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.DEFAULT_PARTITION_NAME
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.optimizer.ComputeCurrentTime
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LocalRelation, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.TimestampFormatter
import org.apache.spark.sql.delta.DeltaLog
import org.apache.spark.sql.delta.actions.{AddFile, Metadata}
import org.apache.spark.sql.delta.constraints.{Constraint, DeltaInvariantCheckerExec}
import org.apache.spark.sql.delta.sources.DeltaSQLConf
import org.apache.spark.sql.delta.stats.StatisticsCollection
import org.apache.spark.sql.types._
import org.apache.spark.util.SerializableConfiguration
import scala.collection.compat._
import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

/**
 * The data files of one write to a Delta table: what they must hold, and their entries for the log.
 *
 * @param stored the query's columns as the files name them. Under column mapping, those names differ from the query's.
 */
private final class DeltaFiles(
    spark: SparkSession,
    log: DeltaLog,
    metadata: Metadata,
    stored: Seq[Attribute],
    constraints: Seq[Constraint],
    statistics: Option[StatisticsCollection],
    override protected val fileOptions: FileOptions)
    extends TableFiles {
  private val schema = DataTypeUtils.fromAttributes(stored)
  private val partitions = metadata.physicalPartitionSchema.map(field => schema.fieldIndex(field.name))
  private val root = s"${log.dataPath}/"

  override protected val output: NewDataFiles = {
    val hadoop = log.newDeltaHadoopConf()
    val folder = new DataFolder(root + _, hadoop, new HadoopObjects(new SerializableConfiguration(hadoop)))
    new NewDataFiles(s"the Delta table ${log.dataPath}", folder, FieldId.annotate(_, idsIn(schema)))
  }

  /** Once the write has run: its files' entries. */
  def added: Seq[AddFile] = {
    val prefixLength = DeltaRelease.prefixLength(spark, metadata)
    val leaves = ParquetLayouts.leafPaths(schema).asScala.toSeq.map(_.toSeq)
    val figures = statistics.map(new DeltaStatistics(_, leaves, prefixLength, conf.sessionLocalTimeZone))
    val now = System.currentTimeMillis
    files.map { case (location, file) =>
      val stats = figures.map(_.json(file)).orNull
      AddFile(location.stripPrefix(root), partitionValues(file), file.bytes, now, dataChange = true, stats = stats)
    }
  }

  def addedRows: Long = files.map { case (_, file) => file.rows }.sum

  override protected def partitionFields: Seq[String] = metadata.partitionColumns

  override protected def rows(query: LogicalPlan): LogicalPlan = {
    val cleaned = query.output.zipWithIndex.map { case (column, i) => if (partitions.contains(i)) nullIfEmpty(column) else column }
    val table = Project(cleaned, query)
    val columns = table.output.zip(stored).map { case (column, as) =>
      val renamed =
        if (DataType.equalsIgnoreNullability(column.dataType, as.dataType)) column
        else Cast(column, as.dataType, Some(conf.sessionLocalTimeZone))
      Alias(renamed, as.name)()
    }
    val values = partitions.map(table.output).map { column =>
      Alias(if (inUtc(column.dataType)) UnixMicros(column) else column, "partition")()
    }
    Project(columns ++ values, checked(table))
  }

  /** Delta's own expressions for its constraints. Each throws Delta's error, or gives null. */
  private def checked(table: LogicalPlan): LogicalPlan =
    DeltaInvariantCheckerExec.buildInvariantChecks(table.output, constraints, spark)
      .map(check => IsNull(DeltaRelease.asExpression(check))).reduceOption[Expression](And).fold(table) { checks =>
        ComputeCurrentTime(Filter(checks, LocalRelation(table.output))).withNewChildren(Seq(table))
      }

  private def nullIfEmpty(column: Attribute): NamedExpression =
    if (column.dataType != StringType) column
    else Alias(If(EqualTo(column, Literal("")), Literal(null, StringType), column), column.name)()

  /**
   * A file's partition values. Delta parses its own from folder names, so the empty string and Hive's default partition
   * mean null.
   */
  private def partitionValues(file: DataFile): Map[String, String] = partitions.map(schema).zip(file.partition.asScala).map {
    case (field, null | "" | DEFAULT_PARTITION_NAME) => field.name -> null
    case (field, micros) if inUtc(field.dataType) => field.name -> DeltaFiles.Utc.format(micros.toLong)
    case (field, text) => field.name -> text
  }.toMap

  private def inUtc(partition: DataType): Boolean = partition == TimestampType && conf.getConf(DeltaSQLConf.UTC_TIMESTAMP_PARTITION_VALUES)

  /** Only the fields of structs have ids, and only under column mapping. */
  private def idsIn(dataType: DataType): java.util.List[FieldId] = (dataType match {
    case struct: StructType =>
      struct.map { field =>
        val id = Option.when(field.metadata.contains("parquet.field.id"))(field.metadata.getLong("parquet.field.id").toInt)
        new FieldId(id.toJavaPrimitive, idsIn(field.dataType))
      }
    case array: ArrayType => Seq(new FieldId(OptionalInt.empty, idsIn(array.elementType)))
    case map: MapType => Seq(map.keyType, map.valueType).map(inner => new FieldId(OptionalInt.empty, idsIn(inner)))
    case _ => Nil
  }).asJava
}

private object DeltaFiles {
  private val Utc = TimestampFormatter("yyyy-MM-dd'T'HH:mm:ss.SSSSSSz", java.time.ZoneId.of("Z"), isParsing = false)
}
