package io.evenjoin.spark.input

import scala.jdk.CollectionConverters._

import io.evenjoin.core.batch.{Batch, BatchSource, Dictionary, Volume}
import io.evenjoin.core.key.Key
import io.evenjoin.core.spec.Tuning
import io.evenjoin.spark.execution.{JoinInput, LazyTasks}
import io.evenjoin.spark.rows.OutputColumns
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression}
import org.apache.spark.sql.execution.SparkPlan

/** A side that is our own join, under any filters and projections. Its output stays in columns, and Spark makes no row of it. */
private final class JoinOutputInput private (child: SparkPlan, join: LowerJoin, pipeline: SidePipeline) extends JoinInput {

  /** Executing the side routes the lower join, and waits for all subqueries. No task reads those rows. */
  private lazy val tasks: Option[LazyTasks] = {
    val _ = SparkInput.rowsOf(child)
    join.lazyTasks
  }

  override def scan(
      columns: java.util.List[Attribute],
      dictionaries: java.util.Map[Integer, Dictionary],
      tuning: Tuning,
      coverage: JoinInput.Coverage): RDD[Batch] = tasks match {
    case None => new SparkInput(child, None).scan(columns, dictionaries, tuning, coverage)
    case Some(ours) =>
      val (projection, batchRows) = (pipeline.projection(columns.asScala.toSeq), tuning.batchRows)
      val sides = join.operands.layouts.map[java.util.List[Attribute]](_.scanned)
      ours.outputs.flatMap { outputs =>
        val gathered: BatchSource = () => new OutputColumns(outputs, sides, projection.stored, batchRows)
        projection(gathered).all().asScala
      }
  }

  override def dictionaries(columns: java.util.List[Attribute], key: Key, tuning: Tuning): java.util.Map[Integer, Dictionary] =
    java.util.Map.of()

  /** The loads of the lower join's tasks, so that they are placed under the same cap as the upper join's own. */
  override def sizesByPartition(tuning: Tuning): java.util.Optional[java.util.List[Volume]] =
    java.util.Optional.ofNullable(tasks.map(_.loads).orNull)

  /** Those loads are no counts of its rows. */
  override def isFiltered: Boolean = true

  override def readsShuffle: Boolean = true

  override def isComputed: Boolean = true

  override def storedBytes: Long = 0L
}

private object JoinOutputInput {
  def of(child: SparkPlan, droppedIfNull: Seq[Expression]): Option[JoinOutputInput] =
    SidePipeline.of(child, droppedIfNull)(_.isInstanceOf[LowerJoin])
      .map(pipeline => new JoinOutputInput(child, pipeline.source.asInstanceOf[LowerJoin], pipeline))
}
