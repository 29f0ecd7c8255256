package io.evenjoin.spark.sql

import io.evenjoin.spark.scan.RealPaths
import io.evenjoin.spark.shim.CachedPlans
import io.evenjoin.spark.statement.RunningStatement
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier
import org.apache.spark.sql.catalyst.catalog.{CatalogStorageFormat, CatalogTable}
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression
import org.apache.spark.sql.catalyst.plans.logical.{AppendData, LeafNode, LogicalPlan, ReplaceTableAsSelect, RowLevelWrite, V2WriteCommand}
import org.apache.spark.sql.connector.catalog.{Table, TableCatalog}
import org.apache.spark.sql.execution.{ExternalRDD, LogicalRDD}
import org.apache.spark.sql.execution.columnar.InMemoryRelation
import org.apache.spark.sql.execution.datasources.{InsertIntoHadoopFsRelationCommand, SaveIntoDataSourceCommand}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, DataSourceV2ScanRelation}
import scala.util.Try

/** Finds the commands that replace or delete rows by what they read from the same table, so that a second run changes it again. */
private[spark] final class OverwriteOfOwnInput(spark: SparkSession) {
  private lazy val hadoop = spark.sessionState.newHadoopConf()

  /** How the command may read its table. The optimizer may have put a table's statistics in its place, so the analysed plan counts too. */
  def in(command: LogicalPlan): Option[String] = replacement(command).flatMap { case (place, queries) =>
    val analysed = RunningStatement.analyzed(spark).toSeq.flatMap(_.collect { case same if same.getClass == command.getClass => same })
    val written = analysed.flatMap(replacement).filter(_._1 == place).flatMap(_._2)
    (written ++ queries).flatMap(sourcesOf).flatMap(reading(place, _)).headOption
      .orElse(if (written.exists(OwnInput.hasRowsOfAProgram)) unlessEmpty(place, "data of the program's own") else None)
  }

  /** Where the command replaces rows, and the queries that decide how. Hive's commands, and one of Spark 4.1, are known by name. */
  private def replacement(command: LogicalPlan): Option[(Path, Seq[LogicalPlan])] = command match {
    case write: InsertIntoHadoopFsRelationCommand if write.mode == SaveMode.Overwrite => Some(write.outputPath -> Seq(write.query))
    case save: SaveIntoDataSourceCommand if save.mode == SaveMode.Overwrite => save.options.get("path").map(qualified(_) -> Seq(save.query))
    case _: AppendData => None
    case rows: RowLevelWrite => placeOf(rows.originalTable).map(_ -> rows.condition.collect { case inner: SubqueryExpression => inner.plan })
    case write: V2WriteCommand => placeOf(write.table).map(_ -> Seq(write.query))
    case replace: ReplaceTableAsSelect =>
      Some(replace.name).collect { case name: ResolvedIdentifier => (name.catalog, name.identifier) }
        .collect { case (catalog: TableCatalog, name) if catalog.tableExists(name) => catalog.loadTable(name) }
        .flatMap(locationOf).map(_ -> Seq(replace.query))
    case _ if Set("InsertIntoHiveTable", "InsertIntoHiveDirCommand")(command.nodeName) =>
      command.productIterator.collectFirst { case table: CatalogTable => table.storage; case storage: CatalogStorageFormat => storage }
        .flatMap(_.locationUri).map(new Path(_) -> command.children)
    case _ if command.nodeName == "SaveAsV1TableCommand" =>
      val catalog = spark.sessionState.catalog
      Some(command.productIterator.toList).collect {
        case List(table: CatalogTable, SaveMode.Overwrite, query: LogicalPlan) if catalog.tableExists(table.identifier) =>
          catalog.getTableMetadata(table.identifier).storage.locationUri.map(new Path(_) -> Seq(query))
      }.flatten
    case _ => None
  }

  private def sourcesOf(query: LogicalPlan): Seq[LogicalPlan] = query.collectWithSubqueries { case leaf: LeafNode => leaf }.flatMap {
    case cached: InMemoryRelation => sourcesOf(CachedPlans.of(cached))
    case scan: DataSourceV2ScanRelation => Seq(scan.relation)
    case other => Seq(other)
  }

  private def reading(place: Path, source: LogicalPlan): Option[String] = source match {
    case _: LogicalRDD | _: ExternalRDD[_] => unlessEmpty(place, "a checkpoint or an RDD")
    case _ if placeOf(source).contains(place) || new OwnInput(spark, place, new RealPaths(hadoop)).isPossible(source, None) =>
      Some("it reads the table that it changes")
    case _ => None
  }

  /** @param source hides where its rows came from */
  private def unlessEmpty(place: Path, source: String): Option[String] = {
    // Iceberg may reach its files without Hadoop.
    def isEmpty = Try(place.getFileSystem(hadoop)).toOption.exists(files => !files.exists(place) || !files.listStatusIterator(place).hasNext)
    if (isEmpty) None else Some(s"it reads $source, whose rows may come from the table that it replaces")
  }

  private def placeOf(relation: LogicalPlan): Option[Path] = Some(relation).collect { case named: DataSourceV2Relation => named.table }.flatMap(locationOf)

  private def locationOf(table: Table): Option[Path] = Option(table.properties.get(TableCatalog.PROP_LOCATION)).map(new Path(_))

  private def qualified(text: String): Path = {
    val path = new Path(text)
    if (path.isAbsolute) path else path.getFileSystem(hadoop).makeQualified(path)
  }
}
