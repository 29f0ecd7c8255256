package io.evenjoin.spark.script

import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.shim.SinceSpark40.{classicSession, ClassicSession}
import io.evenjoin.storage.store.{Location, Store}
import java.net.URI
import org.apache.hadoop.conf.Configuration
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.plans.logical.{CreateTableAsSelect, LocalRelation, LogicalPlan}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.catalyst.util.CharVarcharUtils
import org.apache.spark.sql.execution.CommandExecutionMode
import org.apache.spark.sql.execution.command.{CommandUtils, DDLUtils, RepairTableCommand}
import org.apache.spark.sql.execution.datasources.{DataSource, DataSourceUtils}
import org.apache.spark.sql.types.{ArrayType, DataType, MapType, StructType}

/**
 * `CREATE TABLE AS` in the two steps that Spark's own command takes for its tables: a write to the table's folder, and
 * then its entry in the catalog. So the table appears only with all its rows, and a caller can run the write.
 */
private final class NewTable private (spark: ClassicSession, table: CatalogTable, query: LogicalPlan) {
  private val catalog = spark.sessionState.catalog

  /** A relative location lies in the database's folder, where the catalog puts it. */
  private val location = table.storage.locationUri.fold(catalog.defaultTablePath(table.identifier)) { given =>
    if (new Path(given).isUriPathAbsolute) given else new Path(new Path(catalog.defaultTablePath(table.identifier)).getParent, new Path(given)).toUri
  }

  private val files = DataSource(
    spark,
    format,
    partitionColumns = table.partitionColumnNames,
    bucketSpec = table.bucketSpec,
    options = table.properties.filter(_._1 == "parquet.compression") ++ table.storage.properties ++
      Map("path" -> new Path(location).toString, DataSourceUtils.PARTITION_OVERWRITE_MODE -> "static"))

  /** The write to the table's folder, not yet analysed. Its caller must see to it that the folder is empty. */
  def write: LogicalPlan = {
    if (DDLUtils.isHiveTable(table)) requireTypesOfHive()
    files.planForWriting(SaveMode.Overwrite, query)
  }

  /** Adds the table and its partitions to the catalog. A second call is harmless. */
  def declare(): Unit = {
    // With its path, Spark would run a task to list each of the table's folders.
    val options = if (table.partitionColumnNames.isEmpty) files.options else files.options.filterNot(_._1.equalsIgnoreCase("path"))
    val schema = files.copy(userSpecifiedSchema = Some(query.schema), options = options).resolveRelation(checkFilesExist = false).schema
    val stored = table.copy(storage = table.storage.copy(locationUri = Some(location)), schema = CharVarcharUtils.getRawSchema(schema))
    catalog.createTable(stored, ignoreIfExists = true, validateLocation = false)
    if (spark.sessionState.conf.manageFilesourcePartitions) NewTable.findPartitions(spark, table.identifier)
    CommandUtils.updateTableStats(spark, catalog.getTableMetadata(table.identifier))
  }

  private def format: String = table.storage.serde.filter(_ => DDLUtils.isHiveTable(table)).fold(table.provider.get) { serde =>
    if (table.bucketSpec.nonEmpty) throw Script.unsafe("it is bucketed in Hive's way")
    else if (serde.endsWith(".ParquetHiveSerDe")) "parquet"
    else if (serde.endsWith(".OrcSerde")) "orc"
    else throw Script.unsafe(s"Hive's $serde has its own commit")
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

  /** What the text of the statement that made a table does not say: its columns, and where it lies. */
  def definition(spark: ClassicSession, name: TableIdentifier): String = {
    val table = spark.sessionState.catalog.getTableRawMetadata(name)
    Seq(table.storage.locationUri.mkString, table.partitionColumnNames.size.toString, table.schema.json).mkString("\n")
  }

  /**
   * Gives an in-memory catalog a table that an earlier run created. Its options come from the statement, so that the
   * checkpoint holds no password. Its query is not analysed, since what that read may be gone.
   */
  def restore(spark: ClassicSession, statement: LogicalPlan, definition: String): Unit = spark.withActive {
    val parts = definition.split("\n", 3)
    val schema = DataType.fromJson(parts(2)).asInstanceOf[StructType]
    val withoutQuery = statement match {
      case create: CreateTableAsSelect =>
        create.withNewChildren(Seq(create.name, LocalRelation(DataTypeUtils.toAttributes(CharVarcharUtils.replaceCharVarcharWithStringInSchema(schema)))))
      case other => other
    }
    for (table <- tableIn(spark.sessionState.executePlan(withoutQuery, CommandExecutionMode.SKIP).analyzed)) {
      val stored = table.copy(
        storage = table.storage.copy(locationUri = Some(parts(0)).filter(_.nonEmpty).map(new URI(_))),
        schema = schema,
        partitionColumnNames = schema.fieldNames.takeRight(parts(1).toInt).toSeq,
        tracksPartitionsInCatalog = parts(1).toInt > 0)
      spark.sessionState.catalog.createTable(stored, ignoreIfExists = false, validateLocation = false)
    }
  }

  /** Adds the partitions in a table's folder to the catalog. Under a pattern it cannot, so readers must list them. */
  def findPartitions(spark: ClassicSession, name: TableIdentifier): Unit = spark.withActive {
    val table = spark.sessionState.catalog.getTableRawMetadata(name)
    for (root <- table.storage.locationUri.map(new Path(_)) if table.partitionColumnNames.nonEmpty) {
      if (exists(spark.sessionState.newHadoopConf(), root)) {
        RepairTableCommand(name, enableAddPartitions = true, enableDropPartitions = false).run(spark)
      } else if (Names.withoutPattern(root) != root.toString) {
        spark.sessionState.catalog.alterTable(table.copy(tracksPartitionsInCatalog = false))
      }
    }
  }

  /** Hadoop takes a local folder for absent if its disk fails. */
  private def exists(hadoop: Configuration, folder: Path): Boolean = {
    val path = Location.of(folder, hadoop).path
    if (Store.isLocal(path.toUri)) Store.at(path.toUri, () => hadoop).exists("") else path.getFileSystem(hadoop).exists(path)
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
