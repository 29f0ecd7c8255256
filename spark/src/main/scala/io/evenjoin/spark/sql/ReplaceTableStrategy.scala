package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.{LateJoins, WholeStatements}
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.shim.SinceSpark41.creationBySaveAsTable
import io.evenjoin.spark.shim.WriteCommands
import java.util.Locale
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.{SaveMode, SparkSession}
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogUtils, HiveTableRelation}
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.trees.TreePattern.{EXCEPT, INTERSECT, LATERAL_JOIN, PLAN_EXPRESSION}
import org.apache.spark.sql.catalyst.util.{removeInternalMetadata, CharVarcharUtils}
import org.apache.spark.sql.execution.{CommandExecutionMode, SparkPlan, SparkStrategy}
import org.apache.spark.sql.execution.command.{CreateDataSourceTableAsSelectCommand, ExecutedCommandExec}
import org.apache.spark.sql.execution.datasources.{DataSource, DataSourceUtils, InsertIntoHadoopFsRelationCommand, LogicalRelation}
import org.apache.spark.sql.types.StructType
import scala.util.Try

/** Plans [[ReplaceTable]] in place of Spark's command, where the write will have our commit. */
object ReplaceTableStrategy extends SparkStrategy {

  /** The catalogs that are known to keep an external table's files where they are, when they rename or drop it. */
  private val Catalogs = Set("org.apache.spark.sql.catalyst.catalog.InMemoryCatalog", "org.apache.spark.sql.hive.HiveExternalCatalog")

  override def apply(plan: LogicalPlan): Seq[SparkPlan] = commandFor(plan).orElse(retryOfCreation(plan)).map(ExecutedCommandExec(_)).toSeq

  /** The earlier try may have died between its commit and the catalog's step. Spark would refuse the files in the new table's folder. */
  private def retryOfCreation(plan: LogicalPlan): Option[ReplaceTable] = plan match {
    case create: CreateDataSourceTableAsSelectCommand if CommittedInsert.hasRunId =>
      val spark = SparkSession.active
      val catalog = spark.sessionState.catalog
      Some(create.table.copy(identifier = catalog.qualifyIdentifier(create.table.identifier)))
        .filter(table => !catalog.tableExists(table.identifier) && Try(catalog.validateTableLocation(table)).isFailure)
        // The files of a table that a dead saveAsTable has renamed are not this statement's.
        .filter(table => new ReplacedTable(spark, table.identifier).leftAside.isEmpty)
        .flatMap(asNewTable(spark, _, create.query, None)).filter(hasOurCommit(spark, _))
    case _ => None
  }

  /** Recognises the command by its name, because it is Spark's only since Spark 4.1. */
  private[spark] def commandFor(plan: LogicalPlan): Option[ReplaceTable] =
    if (plan.nodeName != "SaveAsV1TableCommand") None
    else plan.productIterator.toList match {
      case List(table: CatalogTable, SaveMode.Overwrite, query: LogicalPlan) if CommittedInsert.hasRunId || mayGetAJoin(query) =>
        val spark = SparkSession.active
        val name = spark.sessionState.catalog.qualifyIdentifier(table.identifier)
        val old = new ReplacedTable(spark, name)
        val ours = for {
          found <- old.definition.orElse(old.leftAside) if found.storage.locationUri.nonEmpty && !reads(query, found)
          anew <- asNewTable(spark, table.copy(identifier = name), query, Some(found))
          command <- old.definition.flatMap(asOverwrite(spark, anew, _)).orElse(Some(anew).filter(mayRedefine(spark, plan, _, found)))
        } yield command
        def joins = LateJoins.mayJoin(query) || WriteFallbackReasons.mayRefuseLater(query)
        if (ours.isEmpty && WholeStatements.mustBeCommitted && old.definition.nonEmpty && joins)
          WriteFallbackReasons.failIfRequired("Spark would drop the old table before it writes the new one.")
        // The files in a new table's folder may be those of the run's earlier try, and Spark would refuse them.
        def retry = asNewTable(spark, table.copy(identifier = name), query, None)
          .filter(anew => Try(spark.sessionState.catalog.validateTableLocation(anew.table)).isFailure && hasOurCommit(spark, anew))
        if (ours.isEmpty && old.definition.isEmpty && CommittedInsert.hasRunId) retry else ours
      case _ => None
    }

  private def mayGetAJoin(query: LogicalPlan): Boolean =
    LateJoins.mayJoin(query) || query.containsAnyPattern(PLAN_EXPRESSION, INTERSECT, EXCEPT, LATERAL_JOIN)

  /** Spark refuses such a query. */
  private def reads(query: LogicalPlan, table: CatalogTable): Boolean = query.exists {
    case relation: LogicalRelation => relation.catalogTable.exists(_.identifier == table.identifier)
    case relation: HiveTableRelation => relation.tableMeta.identifier == table.identifier
    case _ => false
  }

  /** The definition that Spark would create, and the write of its folder. None unless it is a table of files. */
  private def asNewTable(spark: SparkSession, asked: CatalogTable, query: LogicalPlan, old: Option[CatalogTable]): Option[ReplaceTable] = {
    def analysed(plan: LogicalPlan) = spark.sessionState.executePlan(plan, CommandExecutionMode.SKIP).analyzed
    for {
      // Analysis qualifies the location, and spells the columns of partitions, buckets and clusters as the query does.
      table <- analysed(creationBySaveAsTable(asked, query)).collectFirst { case create: CreateDataSourceTableAsSelectCommand => create.table }
      location = table.storage.locationUri.getOrElse(spark.sessionState.catalog.defaultTablePath(table.identifier))
      options = table.storage.properties + ("path" -> CatalogUtils.URIToString(location))
      files = DataSource(spark, table.provider.get, partitionColumns = table.partitionColumnNames, bucketSpec = table.bucketSpec, options = options)
      write <- Some(analysed(files.planForWriting(SaveMode.Overwrite, query))).collect { case write: InsertIntoHadoopFsRelationCommand => write }
    } yield {
      val partitions = table.partitionColumnNames.map(query.schema(_))
      val columns = WriteCommands.asStored(StructType(query.schema.filterNot(partitions.contains) ++ partitions))
      val schema = CharVarcharUtils.getRawSchema(removeInternalMetadata(columns), spark.sessionState.conf)
      // Spark's drop deletes all partitions of a managed table. Those of an external one outlive a dynamic overwrite.
      val startsEmpty = table.storage.locationUri.isEmpty || old.exists(found => ReplacedTable.ownsItsFiles(found) && new Path(found.location) == write.outputPath)
      val mustBeStatic = startsEmpty && Try(new ParquetCommand(write).overwritesDynamically).getOrElse(false)
      val mode = DataSourceUtils.PARTITION_OVERWRITE_MODE
      ReplaceTable(
        table.copy(storage = table.storage.copy(locationUri = Some(write.outputPath.toUri)), schema = schema),
        if (mustBeStatic) write.copy(options = write.options.filterNot(_._1.equalsIgnoreCase(mode)) + (mode -> "static")) else write)
    }
  }

  /** The command as an overwrite of the old table, if that has the same definition. */
  private def asOverwrite(spark: SparkSession, anew: ReplaceTable, old: CatalogTable): Option[ReplaceTable] = {
    def layout(table: CatalogTable) = Seq(
      table.tableType, table.provider.map(_.toLowerCase(Locale.ROOT)), new Path(table.location), table.schema, table.partitionColumnNames,
      table.bucketSpec, table.storage.properties.toSeq.map { case (key, value) => key.toLowerCase(Locale.ROOT) -> value }.toMap - "path")
    val listsItsPartitions = old.partitionColumnNames.isEmpty || old.tracksPartitionsInCatalog == spark.sessionState.conf.manageFilesourcePartitions
    Some(anew.copy(write = anew.write.copy(catalogTable = Some(old))))
      .filter(command => layout(old) == layout(anew.table) && listsItsPartitions && hasOurCommit(spark, command))
  }

  private def mayRedefine(spark: SparkSession, plan: LogicalPlan, anew: ReplaceTable, old: CatalogTable): Boolean = hasOurCommit(spark, anew) && {
    val catalog = spark.sharedState.externalCatalog.unwrapped.getClass.getName
    val (folder, oldFolder) = (anew.write.outputPath, new Path(old.location))
    val doubt =
      if (folder != oldFolder) Some("one table's folder lies in the other's").filter(_ => FolderTarget.overlaps(folder, Seq(oldFolder)))
      else if (!Catalogs(catalog)) Some(s"its catalog is $catalog")
      // Hive moves such a table's folder when it renames the table.
      else old.properties.keys.find(_.equalsIgnoreCase("TRANSLATED_TO_EXTERNAL")).map(property => s"it has the property $property")
    doubt.foreach(WriteFallbackReasons.noteDropsFirst(plan, _))
    doubt.isEmpty
  }

  private def hasOurCommit(spark: SparkSession, command: ReplaceTable): Boolean =
    CommittedInsert.of(command.write.clone()).exists(_.isRight) ||
      WritePolicy.hasOurCommit(spark.sessionState.executePlan(command.write, CommandExecutionMode.SKIP).optimizedPlan)
}
