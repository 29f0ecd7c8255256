package io.evenjoin.spark.sql

import io.evenjoin.core.batch.Both
import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.spark.operator.{ForcedJoin, JoinTypes, OnClause, PlannedJoin}
import io.evenjoin.spark.rows.Expressions
import io.evenjoin.spark.scan.ScannedFiles
import io.evenjoin.spark.shim.SinceSpark40.classicSession
import io.evenjoin.spark.write.{InputFiles, WriteRequest}
import io.evenjoin.storage.commit.InPlaceOutput.Reads
import java.util.{Optional, UUID}
import org.apache.hadoop.fs.Path
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.analysis.PersistedView
import org.apache.spark.sql.catalyst.expressions.{Expression, SubqueryExpression}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, InsertIntoDir, Join, LogicalPlan, Project, UnresolvedWith}
import org.apache.spark.sql.catalyst.types.DataTypeUtils
import org.apache.spark.sql.execution.command.CreateViewCommand
import org.apache.spark.sql.execution.datasources.CreateTempViewUsing
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.{CommandExecutionMode, QueryExecution}
import scala.jdk.CollectionConverters._

/**
 * `INSERT OVERWRITE DIRECTORY ... USING parquet` of a join, for a caller that runs and commits it as it does any other job. Spark has
 * analysed and optimized the query, so the current time is fixed and filters are pushed down.
 *
 * @param names those of the query's columns, as the statement spells them
 */
final class JoinStatement private (execution: QueryExecution, val folder: String, query: LogicalPlan, join: Join, names: Seq[String]) {
  private val spark = execution.sparkSession

  def inputs: InputFiles = new InputFiles(query, join)

  def inputBytes: Long = ScannedFiles.indexes(query).map(_.sizeInBytes).sum

  /** The folder of the first table of each side, for the manifest. */
  def tables: Both[String] =
    new Both(join.left, join.right).map[String](ScannedFiles.indexes(_).flatMap(_.rootPaths).headOption.fold("")(_.toString))

  /** The options of its request. They are equal in two runs only if those give the same rows. */
  val options: java.util.Map[String, String] = Map(
    WriteRequest.SQL -> s"${join.joinType.sql} JOIN",
    "statement" -> Some(StatementDigest.of(spark, query, names, ignored = _ => false)).filter(_.reads == Reads.FILES).fold(UUID.randomUUID.toString)(_.text)).asJava

  def planned: PlannedJoin = {
    val columns = query.output.zip(names).map { case (column, name) => column.withName(name) }
    spark.withActive(PlannedJoin.of(DataTypeUtils.fromAttributes(columns), ForcedJoin.of(execution, query)))
  }
}

object JoinStatement {
  /** Settings under which the optimizer leaves a join's sides as they are written, without subqueries of its own. */
  val Settings: java.util.Map[String, String] =
    Map("spark.sql.optimizer.dynamicPartitionPruning.enabled" -> "false", "spark.sql.optimizer.runtime.bloomFilter.enabled" -> "false").asJava

  /** Plans a statement. One that creates a temporary view is run instead, and gives nothing. */
  def of(spark: SparkSession, text: String): Optional[JoinStatement] = spark.withActive {
    spark.sessionState.sqlParser.parsePlan(text) match {
      case view: CreateViewCommand if view.viewType != PersistedView => define(spark, text)
      case _: CreateTempViewUsing => define(spark, text)
      case write: InsertIntoDir => Optional.of(of(spark, write, write.child))
      case tables: UnresolvedWith if tables.child.isInstanceOf[InsertIntoDir] =>
        val write = tables.child.asInstanceOf[InsertIntoDir]
        Optional.of(of(spark, write, tables.withNewChildren(Seq(write.child))))
      case _ => throw refusal("It is neither INSERT OVERWRITE DIRECTORY nor CREATE TEMPORARY VIEW.")
    }
  }

  private def define(spark: SparkSession, text: String): Optional[JoinStatement] = {
    spark.sql(text)
    Optional.empty()
  }

  private def of(spark: SparkSession, write: InsertIntoDir, parsed: LogicalPlan): JoinStatement = {
    if (!write.provider.exists(_.equalsIgnoreCase("parquet")) || write.isLocal || write.storage.properties.keys.exists(!_.equalsIgnoreCase("path")))
      throw refusal("It does not say USING parquet, or has options.")
    val execution = spark.sessionState.executePlan(parsed, CommandExecutionMode.SKIP)
    execution.assertAnalyzed()
    val names = execution.analyzed.output.map(_.name)
    names.find(name => names.count(name.equalsIgnoreCase) > 1).foreach(name => throw refusal(s"It has two columns called $name."))
    execution.analyzed.output.find(column => !new ParquetFileFormat().supportDataType(column.dataType)).foreach { column =>
      throw refusal(s"Its column ${column.name} has the type ${column.dataType.sql}, which Parquet lacks.")
    }
    val query = ScannedFiles.withVersions(execution.optimizedPlan)
    new JoinStatement(execution, new Path(write.storage.locationUri.get).toString, query, joinOf(query), names)
  }

  private def joinOf(plan: LogicalPlan): Join = plan match {
    case _ if plan.expressions.exists(SubqueryExpression.hasSubquery) => throw refusal("It has a subquery in or over its join.")
    case _: Project | _: Filter => joinOf(plan.children.head)
    case join: Join if JoinTypes.of(join.joinType).nonEmpty && join.condition.exists(hasKeys(join, _)) => join
    case _: Join => throw refusal("Its join has no equality between the sides.")
    case other => throw refusal(s"Its result is not the rows of a join, but those of ${other.nodeName}.")
  }

  private def hasKeys(join: Join, condition: Expression): Boolean =
    new OnClause(condition, new Both(Expressions.list(join.left.output), Expressions.list(join.right.output))).hasKeys

  private def refusal(problem: String) = new EvenJoinException(
    ErrorCode.BAD_QUERY,
    problem,
    "A batch takes INSERT OVERWRITE DIRECTORY 'DIR' USING parquet SELECT ... JOIN ...; run any other statement in Spark, with the jar.")
}
