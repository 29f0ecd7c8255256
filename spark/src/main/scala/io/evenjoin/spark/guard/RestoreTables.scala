package io.evenjoin.spark.guard

import io.evenjoin.spark.catalog.CatalogPartitions
import io.evenjoin.spark.statement.RunningStatement
import io.evenjoin.storage.commit.{FolderOutput, MissingFileSearch, PendingCatalog, StorageFailure}
import io.evenjoin.storage.store.DaemonThreads
import java.io.IOException
import java.util.Locale
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.TableIdentifier
import org.apache.spark.sql.catalyst.analysis.ResolvedIdentifier
import org.apache.spark.sql.catalyst.catalog.{CatalogTable, CatalogTableType, HiveTableRelation}
import org.apache.spark.sql.catalyst.plans.logical.{Command, InsertIntoStatement, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.command.AlterTableDropPartitionCommand
import org.apache.spark.sql.execution.datasources.{
  CatalogFileIndex, FileIndex, HadoopFsRelation, InMemoryFileIndex, InsertIntoHadoopFsRelationCommand, LogicalRelation}
import scala.jdk.CollectionConverters._
import scala.util.Try
import scala.util.control.NonFatal

/**
 * Mends what a crashed overwrite of ours has left of a table, before any statement uses the table. It may have any
 * format, since a batch commits the files of Spark's writer too.
 *
 * {{{
 *   it died                         a statement would                          so this
 *   between its two renames         read no rows; or drop or truncate none,    puts the old files back
 *                                   and a later write would restore them
 *   before it told the catalog      see only some of the new partitions        tells the catalog
 * }}}
 */
final class RestoreTables(spark: SparkSession) extends Rule[LogicalPlan] {
  import RestoreTables._

  override def apply(plan: LogicalPlan): LogicalPlan = {
    if (!isBusy.get) plan.foreach {
      case scan: LogicalRelation =>
        Some(scan.relation).collect { case files: HadoopFsRelation => restoreScan(files, scan.catalogTable) }
      case scan: HiveTableRelation => restoreTable(scan.tableMeta, _.inPartitionsOf(_))
      // RestoreOutput goes through all the partitions of its folder.
      case write: InsertIntoHadoopFsRelationCommand => write.catalogTable.foreach(restoreTable(_, _.inTopsOf(_)))
      case command: Command if !NeedsNoFiles.exists(command.nodeName.startsWith) =>
        command.productIterator.flatMap(tableOf).filter(isAffected(command, _)).foreach(restoreUnlessDown(_, _.inPartitionsOf(_), mayDoWithout = true))
      case _ =>
    }
    Some(plan).collect { case drop: AlterTableDropPartitionCommand if !isBusy.get => noteDrop(drop) }
    plan
  }

  /** A dead overwrite's note would have the partition listed again. EXPLAIN optimizes a command too. */
  private def noteDrop(drop: AlterTableDropPartitionCommand): Unit =
    for (table <- tableOf(drop.tableName) if RunningStatement.analyzed(spark).exists(_.isInstanceOf[AlterTableDropPartitionCommand])) unlessItFails {
      val root = new Path(table.location)
      if (FolderOutput.supports(spark.sessionState.newHadoopConf(), root)) CatalogPartitions.of(spark, table, root).foreach(_.noteDropOf(drop.specs))
    }

  /** Spark lists a flat Hive table of Parquet or ORC at the end of analysis, and fails if its folder is missing. */
  object InAnalysis extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = {
      val tables = plan.map {
        case insert: InsertIntoStatement => insert.table
        case other => other
      }.collect { case hive: HiveTableRelation if !hive.isPartitioned && !isBusy.get => hive.tableMeta }
      for (table <- tables if table.storage.serde.exists(_.matches("(?i).*(parquet|orc).*")) && isMissing(table)) {
        restoreTable(table, _.forWhole(_))
      }
      plan
    }

    private def isMissing(table: CatalogTable): Boolean = unlessItFails {
      val (folder, hadoop) = (new Path(table.location), spark.sessionState.newHadoopConf())
      FolderOutput.supports(hadoop, folder) && !folder.getFileSystem(hadoop).exists(folder)
    }.contains(true)
  }

  /** A table's file system may be gone for good, and a command that Spark runs without it must not wait for it. */
  private def isAffected(command: Command, table: CatalogTable): Boolean =
    command.nodeName match {
      // Its user may delete the folder next, and files that are still aside would return.
      case name if name.startsWith("DropTable") => ownsItsFiles(table) || answersSoon(table)
      case name if name.startsWith("Show") => name.startsWith("ShowPartitions") && answersSoon(table)
      case _ => true
    }

  private def ownsItsFiles(table: CatalogTable): Boolean =
    table.tableType != CatalogTableType.EXTERNAL || table.properties.keys.exists(_.toLowerCase(Locale.ROOT).contains("purge"))

  private def answersSoon(table: CatalogTable): Boolean = table.storage.locationUri.map(new Path(_)).exists { folder =>
    val hadoop = spark.sessionState.newHadoopConfWithOptions(table.storage.properties)
    val probe = DaemonThreads.named("evenjoin-probe").newThread(() => { val _ = Try(folder.getFileSystem(hadoop).exists(folder)) })
    folder.toUri.getScheme != "hdfs" || {
      probe.start()
      probe.join(ProbeMillis)
      !probe.isAlive
    }
  }

  /** A walk through all partitions would undo their pruning. [[CheckedListing]] looks at those that it finds empty. */
  private def restoreScan(files: HadoopFsRelation, table: Option[CatalogTable]): Unit = {
    def search: Search = if (ReadWholeCommits.isOn(spark)) _.inTopsOf(_) else _.inPartitionsOf(_)
    files.location match {
      // A user who may not write could not put back a partition that his query filters out.
      case index: CheckedListing.CatalogFileIndex => if (restoreTable(index.table, _.forWhole(_))) index.refresh()
      case index: CatalogFileIndex => if (restoreTable(index.table, search)) index.refresh()
      // It was listed when the query was analysed, and another statement may have restored the files since.
      case index: InMemoryFileIndex if table.nonEmpty => if (restoreTable(table.get, search) || index.allFiles().isEmpty) index.refresh()
      // By its path, a folder that is missing whole is an error.
      case index: InMemoryFileIndex if index.rootPaths.size == 1 && files.partitionSchema.nonEmpty =>
        if (restore(index.rootPaths.head, files.options, None, search)) index.refresh()
      case _: FileIndex =>
    }
  }

  /** The table that a command's field names. Commands are known by their fields, because they are many and vary. */
  private def tableOf(field: Any): Option[CatalogTable] = {
    val catalog = spark.sessionState.catalog
    def find(name: TableIdentifier) = unlessItFails(Some(name).filter(catalog.tableExists).map(catalog.getTableMetadata)).flatten
    field match {
      case name: TableIdentifier => find(name)
      case table: CatalogTable => find(table.identifier).orElse(Some(table))
      case Some(table: CatalogTable) => Some(table)
      case name: ResolvedIdentifier if name.catalog.name == SessionCatalogName && name.identifier.namespace.length == 1 =>
        find(TableIdentifier(name.identifier.name, name.identifier.namespace.headOption))
      case _ => None
    }
  }

  private def restoreTable(table: CatalogTable, search: Search): Boolean = restoreUnlessDown(table, search, liesElsewhere(table))

  /** @param mayDoWithout whether the statement can be right although the file system of the table's folder is down */
  private def restoreUnlessDown(table: CatalogTable, search: Search, mayDoWithout: => Boolean): Boolean =
    table.storage.locationUri.map(new Path(_)).exists { folder =>
      def isDown = Try(folder.getFileSystem(spark.sessionState.newHadoopConfWithOptions(table.storage.properties)).exists(folder)).isFailure
      try restore(folder, table.storage.properties, Some(table), search)
      catch { case _: IOException if mayDoWithout && isDown => false }
    }

  /** Whether all its partitions have been moved out of its folder. */
  private def liesElsewhere(table: CatalogTable): Boolean = table.partitionColumnNames.nonEmpty && {
    val partitions = spark.sessionState.catalog.listPartitions(table.identifier)
    partitions.nonEmpty && partitions.forall(partition => table.location.relativize(partition.location).isAbsolute)
  }

  /** Returns whether an earlier listing may lack files. */
  private def restore(folder: Path, options: Map[String, String], table: Option[CatalogTable], search: Search): Boolean = {
    val hadoop = spark.sessionState.newHadoopConfWithOptions(options)
    unlessItFails(folder.getFileSystem(hadoop).makeQualified(folder)).exists { root =>
      unlessRefused(FolderOutput.supports(hadoop, root)).contains(true) && {
        val wereMissing = !search(new MissingFileSearch(hadoop), Set(root).asJava).found.isEmpty
        val untold = for {
          partitions <- table.flatMap(CatalogPartitions.of(spark, _, root))
          pending <- unlessRefused(Some(new PendingCatalog(hadoop, root.toString, partitions.hasId(_))).filter(_.exists)).flatten
        } yield suspended(CatalogPartitions.withRetries {
          pending.finish((_, replaced) => partitions.recover(replaced.asScala.toSeq))
        })
        val wereDropped = table.flatMap(CatalogPartitions.of(spark, _, root)).exists(partitions => suspended(partitions.relistRefilled()))
        wereMissing || untold.nonEmpty || wereDropped
      }
    }
  }

  /** A table that cannot even be looked at is Spark's to fail on, or to drop. */
  private def unlessItFails[T](look: => T): Option[T] = unless(_ => true)(look)

  /** Spark would read a table without the files or partitions that a fault has hidden from us. */
  private def unlessRefused[T](look: => T): Option[T] = unless(!StorageFailure.isFault(_))(look)

  private def unless[T](isHarmless: Throwable => Boolean)(look: => T): Option[T] =
    try Some(look)
    catch {
      case NonFatal(failure) if isHarmless(failure) =>
        logDebug("Could not look for an interrupted overwrite", failure)
        None
    }
}

private[spark] object RestoreTables {
  private type Search = (MissingFileSearch, java.util.Set[Path]) => MissingFileSearch

  private val SessionCatalogName = "spark_catalog"

  /** How the names of some commands begin. They are how a user mends a table whose file system has gone. */
  private val NeedsNoFiles = Seq("Describe", "AlterTableSetLocation", "AlterTableSetProperties", "AlterTableUnsetProperties")

  private val ProbeMillis = 3000L

  private val isBusy = ThreadLocal.withInitial[Boolean](() => false)

  def isSuspended: Boolean = isBusy.get

  /** Runs a commit's step in the catalog. That plans the table's cached queries again, which must not begin the step anew. */
  def suspended[T](step: => T): T = {
    val before = isBusy.get
    isBusy.set(true)
    try step
    finally isBusy.set(before)
  }
}
