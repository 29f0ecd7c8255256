package io.evenjoin.spark.retry

import io.evenjoin.spark.shim.WriteCommands
import io.evenjoin.spark.sql.SessionInputs
import io.evenjoin.storage.commit.RunCommand.{NoRows, Partitions, Removal, SomeRows, WrittenPartitions}
import org.apache.commons.lang3.reflect.MethodUtils.invokeMethod
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.SQLConfHelper
import org.apache.spark.sql.catalyst.analysis.{ResolvedIdentifier, ResolvedTable}
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.catalog.CatalogTypes.TablePartitionSpec
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils.getPartitionPathString
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, Literal}
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.execution.command.{AlterTableDropPartitionCommand, DropTableCommand, LoadDataCommand, TruncateTableCommand}
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, SaveIntoDataSourceCommand}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import scala.jdk.CollectionConverters._

/**
 * What an analysed command does to the rows of a table or folder.
 *
 * @param target is looked up again after the command, which may make, move or drop it
 * @param partitions those outside of which it changes nothing
 */
private final case class TableCommand(
    target: () => Option[CommandTarget], removal: Removal, query: Option[LogicalPlan] = None, partitions: Seq[String] = Seq(""),
    creation: Option[TableCommand.Creation] = None)

/** Hive's and Delta's commands, and one of Spark 4.1, are known by name. */
private object TableCommand extends SQLConfHelper {
  /** Of a table of files. Hive's command defines the table before it writes. */
  final case class Creation(ifMissing: Boolean, definesFirst: Boolean)

  private val All = new Partitions(Seq("").asJava)
  private val Creations = Set("CreateDataSourceTableAsSelectCommand", "CreateHiveTableAsSelectCommand", "SaveAsV1TableCommand")

  def of(plan: LogicalPlan): Option[TableCommand] = ofFiles.orElse(ofTableFormats).lift(plan)

  private def ofFiles: PartialFunction[LogicalPlan, TableCommand] = {
    case files: InsertIntoHadoopFsRelationCommand =>
      val overwrites = files.mode == SaveMode.Overwrite && !files.ifPartitionNotExists
      insert(Some(CommandTarget(files.outputPath, files.options)), files.query, files.staticPartitions, overwrites, WriteCommands.overwritesDynamically(files))
    case hive if hive.nodeName == "InsertIntoHiveTable" =>
      val partition = field[Map[String, Option[String]]](hive, "partition")
      val named = partition.collect { case (column, Some(value)) => column -> value }
      val overwrites = field[Boolean](hive, "overwrite") && !field[Boolean](hive, "ifPartitionNotExists")
      insert(CommandTarget.of(field[CatalogTable](hive, "table")), hive.children.head, named, overwrites, named.size < partition.size)
    case create if Creations(create.nodeName) =>
      val fields = create.productIterator.toList
      val name = fields.collectFirst { case table: CatalogTable => table.identifier }
      val removal = if (fields.contains(SaveMode.Overwrite)) written(Nil) else new NoRows
      val creation = Creation(fields.contains(SaveMode.Ignore), create.nodeName.contains("Hive"))
      TableCommand(() => name.flatMap(CommandTarget.of(_)), removal, fields.collectFirst { case query: LogicalPlan => query }, creation = Some(creation))
    case load: LoadDataCommand => TableCommand(() => CommandTarget.of(load.table), new NoRows)
    case truncate: TruncateTableCommand => deletion(CommandTarget.of(truncate.tableName), Seq(truncate.partitionSpec.getOrElse(Map.empty)))
    case drop: AlterTableDropPartitionCommand if !drop.retainData => deletion(CommandTarget.of(drop.tableName), drop.specs)
    case drop: DropTableCommand if !drop.isView => deletion(CommandTarget.of(drop.tableName), Seq(Map.empty))
    case drop: DropTable => deletion(targetIn(drop.child), Seq(Map.empty))
  }

  private def ofTableFormats: PartialFunction[LogicalPlan, TableCommand] = {
    case save: SaveIntoDataSourceCommand if save.dataSource.getClass.getSimpleName == "DeltaDataSource" =>
      val target = CaseInsensitiveMap(save.options).get("path").map(path => CommandTarget.ofDelta(new Path(path), save.options))
      TableCommand(() => target, if (save.mode == SaveMode.Overwrite) replacement(save.options, conf.partitionOverwriteMode.toString) else new NoRows, Some(save.query))
    case rows: AppendData => on(rows.table, new NoRows, Some(rows.query))
    case rows: OverwriteByExpression =>
      on(rows.table, if (rows.deleteExpr == Literal.TrueLiteral) replacement(rows.writeOptions) else written(Seq(rows.deleteExpr)), Some(rows.query))
    case rows: RowLevelWrite => on(rows.originalTable, new SomeRows, Some(rows.query))
    case rows: V2WriteCommand => on(rows.table, if (rows.nodeName.contains("Dynamic")) written(Nil) else new NoRows, Some(rows.query))
    case replace: ReplaceTableAsSelect => on(replace.name, replacement(replace.writeOptions, conf.partitionOverwriteMode.toString), Some(replace.query))
    case create: CreateTableAsSelect => on(create.name, new NoRows, Some(create.query))
    case replace: ReplaceTable => on(replace.name, All)
    case truncate: TruncateTable => on(truncate.table, All)
    case truncate if truncate.nodeName == "TruncateDeltaTableCommand" => on(truncate, All)
    case delete: DeleteFromTable => on(delete.table, if (delete.condition == Literal.TrueLiteral) All else new SomeRows)
    case delta if delta.getClass.getName.matches("org\\.apache\\.spark\\.sql\\.delta\\.commands\\.(Delete|Update|MergeInto)Command") =>
      val table = field[LogicalPlan](delta, "target")
      val deletesAll = delta.nodeName == "DeleteCommand" && field[Option[Expression]](delta, "condition").forall(_ == Literal.TrueLiteral)
      val source = if (delta.nodeName == "MergeIntoCommand") Some(field[LogicalPlan](delta, "source")) else None
      val root = SessionInputs.sourcesOf(table).folders.headOption
      TableCommand(() => root.map(CommandTarget.ofDelta(_)), if (deletesAll) All else new SomeRows, source)
  }

  private def insert(target: Option[CommandTarget], query: LogicalPlan, named: TablePartitionSpec, overwrites: Boolean, isDynamic: => Boolean) = {
    val partitions = Seq(folderOf(named))
    TableCommand(() => target, if (!overwrites) new NoRows else if (isDynamic) written(Nil) else new Partitions(partitions.asJava), Some(query), partitions)
  }

  /** The files of an external table stay. */
  private def deletion(target: => Option[CommandTarget], named: Seq[TablePartitionSpec]) = {
    val managed = target.filterNot(_.isExternal)
    def stored(column: String) = managed.flatMap(_.partitionColumns.find(conf.resolver(_, column))).getOrElse(column)
    val folders = named.map(partition => folderOf(partition.map { case (column, value) => stored(column) -> value }))
    TableCommand(() => target.filter(_ => managed.nonEmpty), new Partitions(folders.asJava), None, folders)
  }

  private def on(table: LogicalPlan, removal: Removal, query: Option[LogicalPlan] = None) = TableCommand(() => targetIn(table), removal, query)

  private def targetIn(table: LogicalPlan): Option[CommandTarget] = table.collectFirst {
    case relation: DataSourceV2Relation => CommandTarget.of(relation.table)
    case resolved: ResolvedTable => CommandTarget.of(resolved.table)
    case name: ResolvedIdentifier => CommandTarget.of(name)
  }.flatten

  /** Delta's options can narrow an overwrite of the whole table. */
  private def replacement(options: Map[String, String], defaultMode: String = ""): Removal = {
    val named = CaseInsensitiveMap(options)
    val filter = named.get("replaceWhere").map(SparkSession.active.sessionState.sqlParser.parseExpression).toSeq
    if (filter.nonEmpty || named.getOrElse("partitionOverwriteMode", defaultMode).equalsIgnoreCase("dynamic")) written(filter) else All
  }

  private def written(filters: Seq[Expression]): Removal = new WrittenPartitions(filters.flatMap(_.collect { case column: Attribute => column.name }).asJava)

  private def folderOf(named: TablePartitionSpec): String = named.map { case (column, value) => getPartitionPathString(column, value) }.mkString("/")

  private def field[T](owner: AnyRef, name: String): T = invokeMethod(owner, name).asInstanceOf[T]
}
