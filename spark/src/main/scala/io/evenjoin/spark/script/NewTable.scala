package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import io.evenjoin.spark.sql.FileSettings
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.execution.{CommandExecutionMode, QueryExecution}
import org.apache.spark.sql.execution.command.{CommandUtils, DDLUtils}
import org.apache.spark.sql.execution.datasources.{DataSource, DataSourceUtils}
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructType}
import org.apache.hadoop.fs.Path

/**
 * `CREATE TABLE AS` in the two steps that Spark's own command takes for its tables: a write to the table's folder, and
 * then its entry in the catalog. So the table appears only with all its rows, and a caller can run the write.
 */
private final class NewTable private (spark: ClassicSession, table: CatalogTable, query: LogicalPlan) {
  private val catalog = spark.sessionState.catalog
  private val location = table.storage.locationUri.getOrElse(catalog.defaultTablePath(table.identifier))

  private val files = DataSource(
    spark,
    "parquet",
    partitionColumns = table.partitionColumnNames,
    bucketSpec = table.bucketSpec,
    options = table.properties.filter(_._1 == "parquet.compression") ++ table.storage.properties ++
      Map("path" -> new Path(location).toString, DataSourceUtils.PARTITION_OVERWRITE_MODE -> "static"))

  /** The write, or why Spark must run the statement. */
  def write: Either[String, QueryExecution] = {
    if (DDLUtils.isHiveTable(table)) requireTypesOfHive()
    val format = if (DDLUtils.isHiveTable(table)) table.storage.serde else table.provider
    if (!format.exists(_.matches("(?i)parquet|.*\\.ParquetHiveSerDe"))) Left("it is not plain Parquet")
    else if (!new Path(location).isUriPathAbsolute) Left("its location is relative")
    else {
      // Hive wants INT96, but the write does not know that it is for Hive. No other statement uses this session.
      if (DDLUtils.isHiveTable(table) && !spark.conf.getAll.contains(FileSettings.Timestamps)) {
        spark.conf.set(FileSettings.Timestamps, "INT96")
      }
      Right(spark.sessionState.executePlan(files.planForWriting(SaveMode.Overwrite, query), CommandExecutionMode.SKIP))
    }
  }

  /** Adds the table and its partitions to the catalog. A second call is harmless. */
  def declare(): Unit = {
    val schema = files.copy(userSpecifiedSchema = Some(query.schema)).resolveRelation(checkFilesExist = false).schema
    val stored = table.copy(storage = table.storage.copy(locationUri = Some(location)), schema = CharVarcharUtils.getRawSchema(schema))
    catalog.createTable(stored, ignoreIfExists = true, validateLocation = false)
    if (table.partitionColumnNames.nonEmpty && spark.sessionState.conf.manageFilesourcePartitions) {
      spark.catalog.recoverPartitions(table.identifier.quotedString)
    }
    CommandUtils.updateTableStats(spark, catalog.getTableMetadata(table.identifier))
  }

  /** Hive itself would refuse the table only in [[declare]], after the join. */
  private def requireTypesOfHive(): Unit = query.schema.find(column => NewTable.isUnknownToHive(column.dataType)).foreach { column =>
    throw new EvenJoinException(
      ErrorCode.BAD_QUERY,
      s"The column '${column.name}' is of the type ${column.dataType.sql}, which Hive lacks.",
      "Cast it, for example to TIMESTAMP or STRING, or create the table with USING parquet.")
  }
}

private object NewTable {

  /** Matches Spark's command or Hive's. It looks only at their fields, because Hive's class may be absent. */
  def of(spark: ClassicSession, command: LogicalPlan): Option[NewTable] = for {
    table <- tableIn(command)
    query <- command.productIterator.collectFirst { case query: LogicalPlan => query }
  } yield new NewTable(spark, table, query)

  def definition(spark: ClassicSession, table: TableIdentifier): String =
    spark.sql(s"SHOW CREATE TABLE ${table.quotedString}").head().getString(0)

  /**
   * Restores a table in an in-memory catalog to how an earlier run left it: created with this definition, or else
   * dropped. The drop deletes no file, since the catalog so far has only external tables.
   */
  def restore(spark: ClassicSession, name: TableIdentifier, definition: Option[String]): Unit = spark.withActive {
    val state = spark.sessionState
    state.catalog.dropTable(name, ignoreIfNotExists = true, purge = false)
    for (text <- definition; table <- tableIn(state.executePlan(state.sqlParser.parsePlan(text), CommandExecutionMode.SKIP).analyzed))
      state.catalog.createTable(table, ignoreIfExists = false, validateLocation = false)
  }

  /** By name, since not every line of Spark has these types. */
  private def isUnknownToHive(kind: DataType): Boolean = kind match {
    case struct: StructType => struct.exists(field => isUnknownToHive(field.dataType))
    case array: ArrayType => isUnknownToHive(array.elementType)
    case map: MapType => isUnknownToHive(map.keyType) || isUnknownToHive(map.valueType)
    case other => other.typeName.matches("timestamp_ntz|variant|interval .*|time\\(.*")
  }

  private def tableIn(command: LogicalPlan) = command.productIterator.collectFirst { case table: CatalogTable => table }
}
