package io.evenjoin.spark.retry

import io.evenjoin.spark.statement.StatementIdentity
import java.util.UUID
import org.apache.commons.lang3.reflect.MethodUtils.invokeMethod
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.analysis.{ResolvedIdentifier, ResolvedTable}
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType}
import org.apache.spark.sql.catalyst.catalog.CatalogTypes.TablePartitionSpec
import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.catalyst.util.CaseInsensitiveMap
import org.apache.spark.sql.connector.catalog.Identifier
import org.apache.spark.sql.connector.write.RowLevelOperation
import org.apache.spark.sql.execution.command._
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, SaveIntoDataSourceCommand}
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation

/**
 * What an analysed command does to a table or folder.
 *
 * @param target a name if the command may change where the table lies, or whether it exists
 * @param scope says which rows it replaces
 * @param details all else that tells it from other commands, apart from its query
 */
private final case class TableCommand(
    kind: TableCommand.Kind, target: Either[TableName, CommandTarget], scope: Seq[Any] = Nil, details: Seq[Any] = Nil,
    query: Option[LogicalPlan] = None, partitions: Seq[TablePartitionSpec] = Seq(Map.empty)) {

  def scopeText: String = (kind.productPrefix +: scope :+ partitions.map(_.toList.sorted).mkString).mkString(" ")

  /** A query that cannot be compared has another each time. */
  def identity: String = {
    val ofQuery = query.map(rows => StatementIdentity.of(rows, rows.output.map(_.name), Nil).getOrElse(UUID.randomUUID.toString))
    (details ++ ofQuery).mkString(" ")
  }
}

private object TableCommand {
  sealed trait Kind extends Product
  case object Append extends Kind
  case object Overwrite extends Kind
  case object Deletion extends Kind
  case object Drop extends Kind
  case object Alteration extends Kind
  final case class Creation(replaces: Boolean) extends Kind
  final case class Rename(source: TableName) extends Kind

  /** None if it is no such command, or if its target has no folder. Hive's and Delta's commands, and one of Spark 4.1, are known by name. */
  def of(spark: SparkSession, plan: LogicalPlan): Option[TableCommand] = ofRows(spark, plan).orElse(ofDefinition(spark, plan))

  private def ofRows(spark: SparkSession, plan: LogicalPlan): Option[TableCommand] = {
    def ofTable(relation: LogicalPlan) = relation.collectFirst { case named: DataSourceV2Relation => named.table; case named: ResolvedTable => named.table }
      .flatMap(CommandTarget.of(_))
    def managed(name: TableIdentifier) = TableName.of(spark, name).flatMap(_.find()).filter(_.definition.exists(_.tableType == CatalogTableType.MANAGED))
    def deletion(target: Option[CommandTarget], conditions: Seq[Expression], partitions: Seq[TablePartitionSpec] = Seq(Map.empty)) =
      target.map(found => TableCommand(Deletion, Right(found), conditions.map(_.sql), partitions = partitions))
    def write(target: Option[CommandTarget], mode: SaveMode, query: LogicalPlan, options: Map[String, String], scope: Any*) =
      for (found <- target; kind <- Map[SaveMode, Kind](SaveMode.Append -> Append, SaveMode.Overwrite -> Overwrite).get(mode)) yield {
        val chosen = Seq("replaceWhere", "partitionOverwriteMode", "branch").flatMap(CaseInsensitiveMap(options).get(_))
        TableCommand(kind, Right(found), scope ++ chosen, options.toList.sorted, Some(query))
      }
    plan match {
      case files: InsertIntoHadoopFsRelationCommand =>
        write(Some(CommandTarget(files.outputPath, files.options, files.catalogTable)), files.mode, files.query, files.options)
          .map(command => command.copy(details = command.details :+ files.fileFormat.getClass.getName, partitions = Seq(files.staticPartitions)))
      case save: SaveIntoDataSourceCommand if save.dataSource.getClass.getSimpleName == "DeltaDataSource" =>
        write(CaseInsensitiveMap(save.options).get("path").map(path => CommandTarget(new Path(path), save.options)), save.mode, save.query, save.options)
      case rows: AppendData => write(ofTable(rows.table), SaveMode.Append, rows.query, rows.writeOptions)
      case rows: OverwriteByExpression => write(ofTable(rows.table), SaveMode.Overwrite, rows.query, rows.writeOptions, rows.deleteExpr.sql)
      case rows: RowLevelWrite =>
        deletion(ofTable(rows.originalTable).filter(_ => rows.operation.command == RowLevelOperation.Command.DELETE), Seq(rows.condition))
      case rows: V2WriteCommand if plan.nodeName.contains("Dynamic") => write(ofTable(rows.table), SaveMode.Overwrite, rows.query, Map.empty)
      case rows: DeleteFromTable => deletion(ofTable(rows.table), Seq(rows.condition))
      case all: TruncateTable => deletion(ofTable(all.table), Nil)
      case all: TruncateTableCommand => deletion(managed(all.tableName), Nil, Seq(all.partitionSpec.getOrElse(Map.empty)))
      case some: AlterTableDropPartitionCommand => deletion(managed(some.tableName), Nil, some.specs)
      case _ if plan.getClass.getName == "org.apache.spark.sql.delta.commands.DeleteCommand" =>
        deletion(Some(CommandTarget(field[Path](field[AnyRef](plan, "deltaLog"), "dataPath"))), field[Option[Expression]](plan, "condition").toList)
      case _ if plan.nodeName == "InsertIntoHiveTable" =>
        val static = field[Map[String, Option[String]]](plan, "partition").collect { case (column, Some(value)) => column -> value }
        val mode = if (field[Boolean](plan, "overwrite")) SaveMode.Overwrite else SaveMode.Append
        write(CommandTarget.of(field[CatalogTable](plan, "table")), mode, plan.children.head, Map.empty).map(_.copy(partitions = Seq(static)))
      case _ => None
    }
  }

  private def ofDefinition(spark: SparkSession, plan: LogicalPlan): Option[TableCommand] = {
    def named(name: LogicalPlan) = Some(name).collect { case known: ResolvedIdentifier => TableName.of(spark, Some(known.catalog), known.identifier) }.flatten
    def on(name: Option[TableName], kind: Kind, details: Any*) = name.map(known => TableCommand(kind, Left(known), details = details))
    def alteration(name: TableIdentifier, change: String) = TableName.of(spark, name).map(known => TableCommand(Alteration, Left(known), Seq(change)))
    def rename(from: Option[TableName], to: Option[TableName]) = for (source <- from; name <- to) yield TableCommand(Rename(source), Left(name), Seq(source.place))
    def creation(table: CatalogTable, replaces: Boolean) =
      on(TableName.of(spark, table.identifier), Creation(replaces), table.schema.json, table.provider, table.partitionColumnNames.toList, table.storage.locationUri)
    def fields = plan.productIterator.toList
    plan match {
      case drop: DropTable => on(named(drop.child), Drop)
      case drop: DropTableCommand if !drop.isView => on(TableName.of(spark, drop.tableName), Drop)
      case add: AlterTableAddPartitionCommand => alteration(add.tableName, add.partitionSpecsAndLocs.mkString)
      case add: AlterTableAddColumnsCommand => alteration(add.table, add.colsToAdd.mkString)
      case move: AlterTableRenameCommand if !move.isView && !spark.sessionState.catalog.isTempView(move.oldName) =>
        rename(TableName.of(spark, move.oldName), TableName.of(spark, move.oldName.copy(table = move.newName.table)))
      case RenameTable(table: ResolvedTable, parts, false) =>
        val namespace = if (parts.size > 1) parts.init.toArray else table.identifier.namespace
        rename(TableName.of(spark, Some(table.catalog), table.identifier), TableName.of(spark, Some(table.catalog), Identifier.of(namespace, parts.last)))
      case create: V2CreateTablePlan =>
        val query = Some(plan).collect { case filled: V2CreateTableAsSelectPlan => filled.query }
        val location = fields.collectFirst { case spec: TableSpecBase => spec.location }
        on(named(create.name), Creation(plan.nodeName.startsWith("Replace")), create.tableSchema.json, create.partitioning.toList, location).map(_.copy(query = query))
      case create: CreateTableCommand => creation(create.table, replaces = false)
      case create: CreateDataSourceTableCommand => creation(create.table, replaces = false)
      case create: CreateTableLikeCommand => on(TableName.of(spark, create.targetTable), Creation(false), create.sourceTable)
      case _ if Set("CreateDataSourceTableAsSelectCommand", "CreateHiveTableAsSelectCommand", "SaveAsV1TableCommand")(plan.nodeName) =>
        fields.collectFirst { case table: CatalogTable if !fields.contains(SaveMode.Append) => table }
          .flatMap(creation(_, fields.contains(SaveMode.Overwrite))).map(_.copy(query = fields.collectFirst { case query: LogicalPlan => query }))
      case _ => None
    }
  }

  private def field[T](owner: AnyRef, name: String): T = invokeMethod(owner, name).asInstanceOf[T]
}
