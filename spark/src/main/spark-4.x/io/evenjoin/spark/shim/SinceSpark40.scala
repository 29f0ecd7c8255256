package io.evenjoin.spark.shim

import org.apache.spark.SparkThrowable
import org.apache.spark.sql.execution.python.EvalPythonExec.ArgumentMetadata
import org.apache.spark.sql.{classic, Column, Dataset, ExtendedExplainGenerator, SparkSession, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.InternalRow
import org.apache.spark.sql.catalyst.expressions._
import org.apache.spark.sql.catalyst.expressions.json.StructsToJsonEvaluator
import org.apache.spark.sql.catalyst.optimizer.{BuildSide, JoinSelectionHelper}
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan, MapInArrow}
import org.apache.spark.sql.catalyst.util.UnsafeRowUtils
import org.apache.spark.sql.execution.FileSourceScanExec
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, PartitionDirectory}
import org.apache.spark.sql.execution.datasources.v2.FileDataSourceV2
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.types.{ArrayType, DataType, StringType, StructType}
import scala.language.implicitConversions

/** What Spark 4.0 added or changed. `src/main/spark-3.5` has the same for Spark 3.5. */
object SinceSpark40 {
  type ClassicSession = classic.SparkSession
  type ExplainGenerator = ExtendedExplainGenerator
  type ArrowMap = MapInArrow

  private object Joins extends JoinSelectionHelper

  /** Import this to call `withActive`, or to give a session to Spark's internals. */
  implicit def classicSession(spark: SparkSession): ClassicSession = spark.asInstanceOf[ClassicSession]

  /** Nothing is needed: Spark calls the generators that a setting names, wherever it describes a plan. */
  def addToExplain(extensions: SparkSessionExtensions, generator: ExplainGenerator): Unit = ()

  /** The conversion takes the companion of `Column`, which is private, and does not use it. */
  def columnOf(expression: Expression): Column = classic.ClassicConversions.ColumnConstructorExt(null)(expression)

  def withPlan[T](like: Dataset[T], plan: LogicalPlan): Dataset[T] =
    new classic.Dataset(like.queryExecution.sparkSession, plan, like.encoder)

  /** Inlines the common expressions of `BETWEEN` and others, which have no SQL form. */
  def inlined(expression: Expression): Expression = expression.transformUp { case With(child, operands) =>
    child.transform { case use: CommonExpressionRef => operands.find(_.id == use.id).fold[Expression](use)(_.child) }
  }

  /** Whether equal values have equal bytes. Those of a string with a collation need not. */
  def isBinaryStable(dataType: DataType): Boolean = UnsafeRowUtils.isBinaryStable(dataType)

  /**
   * Replaces each string that has a collation, at any depth, by bytes that are equal if the strings are. Spark 4.1.0
   * has no such method.
   */
  def collationKey(key: Expression): Expression = key.dataType match {
    case plain if isBinaryStable(plain) => key
    case _: StringType => CollationKey(key)
    case struct: StructType =>
      val fields = CreateNamedStruct(struct.indices.flatMap(index => Seq(Literal(s"_$index"), collationKey(GetStructField(key, index)))))
      If(IsNull(key), Literal(null, fields.dataType), fields)
    case array: ArrayType =>
      val element = NamedLambdaVariable("element", array.elementType, array.containsNull)
      ArrayTransform(key, LambdaFunction(collationKey(element), Seq(element)))
    case other => throw new IllegalArgumentException(s"Spark cannot join on a key of the type ${other.sql}")
  }

  def broadcastSide(join: Join, hintOnly: Boolean): Option[BuildSide] = Joins.getBroadcastBuildSide(join, hintOnly, SQLConf.get)

  def hintsShuffledHashJoin(join: Join): Boolean = Joins.getShuffleHashJoinBuildSide(join, hintOnly = true, SQLConf.get).nonEmpty

  /** A scan of all of a relation's files, without filters. */
  def fileScan(relation: HadoopFsRelation, output: Seq[Attribute]): FileSourceScanExec =
    FileSourceScanExec(relation, None, output, relation.dataSchema, Nil, None, None, Nil, None)

  def isOfStream(scan: FileSourceScanExec): Boolean = scan.stream.nonEmpty

  /** The files that are left after partition pruning. */
  def selectedFiles(scan: FileSourceScanExec): Seq[PartitionDirectory] =
    scan.selectedPartitions.filePartitionIterator.map(partition => PartitionDirectory(partition.values, partition.files.toSeq)).toSeq

  /** The name of an error, or the empty string. */
  def conditionOf(error: SparkThrowable): String = Option(error.getCondition).getOrElse("")

  /** The error that Spark gives for a file that it cannot read. */
  def readFailure(path: String, cause: Throwable): Throwable = FileDataSourceV2.attachFilePath(path, cause)

  /** Where a Python UDF finds each argument in a row, and by which name, if any, it takes it. */
  def pythonArguments(arguments: Seq[Expression], places: Array[Int]): Array[ArgumentMetadata] = places.zip(arguments).map {
    case (place, named: NamedArgumentExpression) => ArgumentMetadata(place, Some(named.key))
    case (place, _) => ArgumentMetadata(place, None)
  }

  def toJson(schema: StructType, timeZone: String): InternalRow => String = {
    val evaluator = StructsToJsonEvaluator(Map.empty, schema, Some(timeZone))
    evaluator.evaluate(_).toString
  }
}
