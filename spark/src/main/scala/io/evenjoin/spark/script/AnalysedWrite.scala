package io.evenjoin.spark.script

import io.evenjoin.spark.script.Statement.CreateAs
import io.evenjoin.spark.shim.SinceSpark40.ClassicSession
import io.evenjoin.spark.write.FixedTime
import java.util.Locale
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SaveMode
import org.apache.spark.sql.catalyst.analysis.EliminateSubqueryAliases
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, HiveTableRelation}
import org.apache.spark.sql.catalyst.expressions.AttributeReference
import org.apache.spark.sql.catalyst.plans.logical._
import org.apache.spark.sql.execution.CommandExecutionMode
import org.apache.spark.sql.execution.command.{DDLUtils, InsertIntoDataSourceDirCommand}
import org.apache.spark.sql.execution.datasources.{DataSource, HadoopFsRelation, InsertIntoHadoopFsRelationCommand, LogicalRelation}
import scala.jdk.CollectionConverters._

/**
 * A statement with a query, as a write of files, on the tables as they are now. Its session must be the active one.
 * Making one throws if the statement writes anything else, since only files can pass through our commit.
 */
private final class AnalysedWrite(spark: ClassicSession, statement: Statement) {
  private val parsed = statement.parsedIn(spark)
  private val command = analysed(withFixedDefaults(parsed))

  val ifNotExists: Boolean = Some(parsed).collect { case create: CreateTableAsSelect => create.ignoreIfExists }.contains(true)

  val newTable: Option[NewTable] = NewTable.of(spark, command).filter(_ => statement.kind == CreateAs)

  val write: InsertIntoHadoopFsRelationCommand = {
    val files = command match {
      case folder: InsertIntoDataSourceDirCommand =>
        val options = folder.storage.properties ++ folder.storage.locationUri.map(uri => "path" -> new Path(uri).toString)
        DataSource(spark, folder.provider, options = options).planForWriting(SaveMode.Overwrite, folder.query)
      case _ => newTable.fold(command)(_.write)
    }
    analysed(FixedTime(analysed(files))) match {
      case found: InsertIntoHadoopFsRelationCommand => found
      case other => throw Script.unsafe(s"${other.nodeName} has its own commit")
    }
  }

  if (write.outputColumnNames.map(asCompared).distinct.size < write.outputColumnNames.size) {
    throw Script.mistake(s"Its columns' names are not distinct: ${write.outputColumnNames.mkString(", ")}.")
  }

  val folder: Path = qualified(write.outputPath)

  /** What it reads and writes. A source that is not known may read anything. */
  def footprint: Footprint = {
    val reads = write.query.collectWithSubqueries { case leaf: LeafNode => leaf }.flatMap(placesOf).distinct
    val writes = folder.toString +: write.catalogTable.map(table => Names.placeOf(table.identifier)).toSeq
    val partition = write.staticPartitions.collect { case (column, value) if value != null => column.toLowerCase(Locale.ROOT) -> value }
    new Footprint(reads.asJava, writes.asJava, partition.asJava, write.mode == SaveMode.Append)
  }

  private def placesOf(leaf: LeafNode): Seq[String] = leaf match {
    case table: LogicalRelation =>
      table.relation match {
        case files: HadoopFsRelation =>
          // A pattern may match folders that an earlier line has yet to make.
          val patterns = files.options.collect { case (key, path) if key.equalsIgnoreCase("path") => qualified(new Path(path)) }
          val roots = files.location.rootPaths.map(qualified(_).toString)
          roots ++ roots.flatMap(Footprint.linksIn(_).asScala) ++ patterns.map(Names.withoutPattern) ++
            table.catalogTable.toSeq.flatMap(placesOf)
        case _ => Seq(Footprint.ANYTHING)
      }
    case table: HiveTableRelation => placesOf(table.tableMeta)
    case _: LocalRelation | _: Range | _: OneRowRelation | _: CTERelationRef => Nil
    case _ if leaf.nodeName.matches("ResolvedInlineTable|UnionLoopRef") => Nil
    case _ => Seq(Footprint.ANYTHING)
  }

  private def placesOf(table: CatalogTable): Seq[String] = {
    val partitions = if (table.partitionColumnNames.isEmpty) Nil else spark.sessionState.catalog.listPartitions(table.identifier)
    val root = table.storage.locationUri.map(new Path(_))
    val elsewhere = partitions.map(found => new Path(found.location)).filterNot(path => root.exists(top => s"$path".startsWith(s"$top/")))
    Names.placeOf(table.identifier) +: (root.toSeq ++ elsewhere).map(path => Names.withoutPattern(qualified(path)))
  }

  /** The analyzer would fill in a default such as `now()` from the clock. */
  private def withFixedDefaults(plan: LogicalPlan): LogicalPlan = plan.transformDown {
    case insert: InsertIntoStatement if hasDefaultFromClock =>
      val table = EliminateSubqueryAliases(spark.sessionState.analyzer.execute(insert.table))
      insert.copy(table = table.transformExpressions { case column: AttributeReference =>
        column.withMetadata(FixedTime.inDefault(column.metadata))
      })
  }

  private def hasDefaultFromClock: Boolean = {
    val catalog = spark.sessionState.catalog
    statement.table.filter(catalog.tableExists).map(catalog.getTableMetadata).filter(DDLUtils.isDatasourceTable)
      .exists(_.schema.exists(column => FixedTime.inDefault(column.metadata) != column.metadata))
  }

  private def analysed(plan: LogicalPlan) = spark.sessionState.executePlan(plan, CommandExecutionMode.SKIP).analyzed

  private def asCompared(name: String) = if (spark.sessionState.conf.caseSensitiveAnalysis) name else name.toLowerCase(Locale.ROOT)

  private def qualified(path: Path) = path.getFileSystem(spark.sessionState.newHadoopConf()).makeQualified(path)
}
