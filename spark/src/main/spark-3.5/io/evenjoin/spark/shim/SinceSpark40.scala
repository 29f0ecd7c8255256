package io.evenjoin.spark.shim

import org.apache.spark.{SparkException, SparkThrowable}
import org.apache.spark.sql.{Column, Dataset, SparkSession, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions.{Attribute, BoundReference, Expression, StructsToJson}
import org.apache.spark.sql.catalyst.optimizer.{BuildSide, JoinSelectionHelper}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, PythonMapInArrow}
import org.apache.spark.sql.execution.{FileSourceScanExec, SparkPlan}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, PartitionDirectory}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{DataType, StructType}

/**
 * What Spark 4.0 added or changed, for Spark 3.5. The file of this name in `src/main/spark-4.x` says what each is for.
 */
object SinceSpark40 {
  type ClassicSession = SparkSession
  type ArrowMap = PythonMapInArrow

  /** Spark 3.5 has no such interface; see [[ExtendedExplain]]. */
  trait ExplainGenerator {
    def title: String
    def generateExtendedInfo(plan: SparkPlan): String
  }

  private val FailedRead = "_LEGACY_ERROR_TEMP_2064"

  private object Joins extends JoinSelectionHelper

  implicit final class classicSession(spark: SparkSession) {
    def withActive[T](block: => T): T = {
      val before = SparkSession.getActiveSession
      SparkSession.setActiveSession(spark)
      try block
      finally before.fold(SparkSession.clearActiveSession())(SparkSession.setActiveSession)
    }
  }

  def addToExplain(extensions: SparkSessionExtensions, generator: ExplainGenerator): Unit =
    extensions.injectPlannerStrategy(_ => new ExtendedExplain.Strategy(generator))

  def columnOf(expression: Expression): Column = new Column(expression)

  def withPlan[T](like: Dataset[T], plan: LogicalPlan): Dataset[T] = new Dataset(like.sparkSession, plan, like.encoder)

  def inlined(expression: Expression): Expression = expression

  def isBinaryStable(dataType: DataType): Boolean = true

  def collationKey(key: Expression): Expression = key

  def broadcastSide(join: Join, hintOnly: Boolean): Option[BuildSide] =
    Joins.getBroadcastBuildSide(join.left, join.right, join.joinType, join.hint, hintOnly, SQLConf.get)

  def hintsShuffledHashJoin(join: Join): Boolean =
    Joins.getShuffleHashJoinBuildSide(join.left, join.right, join.joinType, join.hint, hintOnly = true, SQLConf.get).nonEmpty

  def fileScan(relation: HadoopFsRelation, output: Seq[Attribute]): FileSourceScanExec =
    FileSourceScanExec(relation, output, relation.dataSchema, Nil, None, None, Nil, None)

  def isOfStream(scan: FileSourceScanExec): Boolean = scan.logicalLink.exists(_.isStreaming)

  def selectedFiles(scan: FileSourceScanExec): Seq[PartitionDirectory] = scan.selectedPartitions

  /** The errors that we tell apart get the names that they have in Spark 4. */
  def conditionOf(error: SparkThrowable): String = (error, error.getErrorClass) match {
    case (_, FailedRead) => "FAILED_READ_FILE.NO_HINT"
    case (failure: SparkException, null) if String.valueOf(failure.getMessage).matches("(?s)Job \\d+ cancelled.*") => "SPARK_JOB_CANCELLED"
    case (_, name) => Option(name).getOrElse("")
  }

  def readFailure(path: String, cause: Throwable): Throwable = new SparkException(FailedRead, Map("path" -> path), cause)

  def toJson(schema: StructType, timeZone: String): InternalRow => String = {
    val function = StructsToJson(Map.empty[String, String], BoundReference(0, schema, nullable = false), Some(timeZone))
    row => function.eval(InternalRow(row)).toString
  }
}
