package io.evenjoin.spark.sql

import io.evenjoin.spark.operator.{ForcedJoin, PlannedJoin}
import io.evenjoin.spark.plan.{JoinTypes, OnClause, TagSharedSides}
import io.evenjoin.spark.scan.{FirstVersionSources, ScannedFiles}
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.statement.StatementDigest
import io.evenjoin.spark.write.{InputFiles, Partitioning, SizeLimit, WriteRequest}
import io.evenjoin.storage.commit.{Manifest, Output}
import io.evenjoin.storage.parquet.FileOptions
import java.util.UUID
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.expressions.{NamedExpression, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, Join, LogicalPlan, Project}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.datasources.{CatalogFileIndex, HadoopFsRelation, InsertIntoHadoopFsRelationCommand, LogicalRelation}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.{CommandExecutionMode, QueryExecution}
import scala.jdk.CollectionConverters._

/**
 * A statement that writes the rows of a join, for a caller that runs and commits it as it does any other job. Spark has
 * analysed and optimized the query, so the current time is fixed and filters are pushed down.
 */
final class JoinStatement private (
    execution: QueryExecution,
    val target: WriteTarget,
    query: LogicalPlan,
    join: Join,
    id: LogicalPlan => String) {
  val spark: SparkSession = execution.sparkSession

  def inputs: InputFiles = new InputFiles(query, join)

  lazy val inputBytes: Long = bytesOf(query)

  def output: Output = spark.withActive(target.output(spark))

  /** The write request. Its options are equal in two runs only if one's result can stand for the other's. */
  val request: WriteRequest = {
    val options = Map(WriteRequest.SQL -> s"${join.joinType.sql} JOIN", WriteRequest.STATEMENT -> id(query))
    def firstTable(side: LogicalPlan) = ScannedFiles.indexes(side).flatMap(_.rootPaths).headOption.fold("")(_.toString)
    new WriteRequest(
      output.toString, target.overwrites, firstTable(join.left), firstTable(join.right), options.asJava,
      SizeLimit.FREE_SPACE, target.partitioning, target.fileOptions)
  }

  def planned: PlannedJoin = spark.withActive {
    val written = if (target.columns.map(_.exprId) == query.output.map(_.exprId)) query else Project(target.columns, query)
    PlannedJoin.of(DataTypeUtils.fromAttributes(target.columns.map(_.toAttribute)), ForcedJoin.of(execution, written))
  }

  private def bytesOf(plan: LogicalPlan): Long = plan match {
    case Filter(condition, table: LogicalRelation) => ScannedFiles.bytesOf(table, Some(condition)).getOrElse(0L)
    case table: LogicalRelation => ScannedFiles.bytesOf(table, None).getOrElse(0L)
    case _ => plan.children.map(bytesOf).sum
  }
}

/**
 * Each method returns the planned statement, or the reason why Spark must run it. The statement's session must be the
 * active one.
 */
object JoinStatement {
  private val ComputedOnce = "it uses a side twice that must be computed once"

  /** Plans a write to a table or its folder. */
  def of(write: QueryExecution, once: Option[FolderTarget.Once]): Either[String, JoinStatement] = write.optimizedPlan match {
    case command: InsertIntoHadoopFsRelationCommand =>
      FolderTarget.of(command, once).left.map(_.why).flatMap(of(write, _, _ => once.fold(UUID.randomUUID.toString)(_.id())))
    case _ => Left("Spark does not write its table as plain Parquet")
  }

  /**
   * Plans `INSERT OVERWRITE DIRECTORY`, whose result stands for that of any run with the same plan and files.
   *
   * @param settings those that may change its rows
   */
  def toDirectory(spark: SparkSession, write: InsertIntoHadoopFsRelationCommand, settings: String): Either[String, JoinStatement] = {
    val execution = spark.sessionState.executePlan(FirstVersionSources(write.query), CommandExecutionMode.SKIP)
    val names = write.outputColumnNames
    val types = write.query.output.map(_.dataType)
    def timestamps = FileSettings.timestampsIn(FollowTableTimestamps.in(write).fileFormat).get
    if (write.fileFormat.getClass != classOf[ParquetFileFormat] || write.options.keys.exists(!_.equalsIgnoreCase("path")))
      Left("it does not say USING parquet, or has options")
    else if (names.exists(name => names.count(name.equalsIgnoreCase) > 1)) Left("its columns' names are not distinct")
    else if (LinkedFolders.isLink(write.outputPath)) Left("its folder is a symbolic link")
    else FileSettings.unsupported(write.query.schema).toLeft(()).flatMap(_ => FileSettings.of(Map.empty, types, timestamps))
      .left.map(_.why).flatMap { files =>
      def id(query: LogicalPlan) =
        StatementDigest.ofRows(spark, query, None, names :+ files.toString :+ settings, _ => false, allowsChance = false).getOrElse(UUID.randomUUID.toString)
      of(execution, new Directory(write.outputPath, execution.optimizedPlan, names, files), id)
    }
  }

  private def of(execution: QueryExecution, target: WriteTarget, id: LogicalPlan => String): Either[String, JoinStatement] = {
    val query = ScannedFiles.withVersions(listed(target.query))
    if (repeatsDifferingPart(target.query) && joinOf(query).isRight) Left(ComputedOnce)
    else joinOf(query).flatMap(join => WritePolicy.unlessRefused(new JoinStatement(execution, target, query, join, id)).left.map(_.why))
  }

  /**
   * Spark computes a CTE with generated ids once by reusing its shuffle. [[ForcedJoin]] optimizes each side again, which
   * would move each use's own columns and filters under that shuffle, and so make two of it.
   */
  private def repeatsDifferingPart(query: LogicalPlan): Boolean = {
    val parts = query.collectWithSubqueries { case part if TagSharedSides.mayDiffer(part) => part.semanticHash() }
    parts.distinct.size < parts.size
  }

  /** Lists the tables whose partitions Spark has not pruned, so that the manifest can describe their files. */
  private def listed(query: LogicalPlan): LogicalPlan = query.transformUp { case table: LogicalRelation =>
    table.relation match {
      case files: HadoopFsRelation =>
        Some(files.location).collect { case index: CatalogFileIndex => index.filterPartitions(Nil) }
          .fold(table)(index => table.copy(relation = files.copy(location = index)(files.sparkSession)))
      case _ => table
    }
  }

  private def joinOf(plan: LogicalPlan): Either[String, Join] = plan match {
    case _ if plan.expressions.exists(SubqueryExpression.hasSubquery) => Left("it has a subquery in or over its join")
    case _: Project | _: Filter => joinOf(plan.children.head)
    case join: Join if TagSharedSides.hasSharedSide(join) => Left(ComputedOnce)
    case join: Join if JoinTypes.of(join.joinType).nonEmpty && join.condition.exists(OnClause.of(join, _).hasKeys) => Right(join)
    case _: Join => Left("its join has no equality between the sides")
    case other => Left(s"its result is not the rows of a join, but those of ${other.nodeName}")
  }

  /** @param names those of the query's columns, as the statement spells them */
  private final class Directory(folder: Path, val query: LogicalPlan, names: Seq[String], val fileOptions: FileOptions)
      extends WriteTarget {
    override def columns: Seq[NamedExpression] = query.output.zip(names).map { case (column, name) => column.withName(name) }

    override def partitioning: Partitioning = Partitioning.NONE

    override def output(spark: SparkSession): Output = Output.folder(spark.sessionState.newHadoopConf(), folder.toString)

    override def overwrites: Boolean = true

    override def description: String = folder.toString

    override def afterCommit(spark: SparkSession, manifest: Manifest): Unit = ()
  }
}
