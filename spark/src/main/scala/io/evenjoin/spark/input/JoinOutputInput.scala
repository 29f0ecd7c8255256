package io.evenjoin.spark.input

import scala.jdk.CollectionConverters._

import io.evenjoin.core.batch.{Batch, BatchSource, Dictionary, Side, Volume}
import io.evenjoin.core.key.Key
import io.evenjoin.core.spec.Tuning
import io.evenjoin.spark.execution.round.LazyTasks
import io.evenjoin.spark.execution.side.JoinInput
import io.evenjoin.spark.rows.{Expressions, OutputColumns, SideLayout}
import org.apache.spark.rdd.RDD
import org.apache.spark.sql.catalyst.expressions.{Attribute, AttributeSet, Expression}
import org.apache.spark.sql.execution.SparkPlan

/**
 * A side that is our own join, under any filters and projections. Its output stays in columns, and is never stored: the
 * lower join's shuffle serves as the files of a table would.
 *
 * {{{
 *   the lower join's route --+--> profile: its tasks, for the upper join's keys
 *                            +--> route 1: its tasks, as the upper join's mappers
 * }}}
 */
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
      val withIds = projection.byStoredColumn(dictionaries)
      ours.outputs.flatMap { outputs =>
        val gathered: BatchSource = () => new OutputColumns(outputs, sides, projection.stored, withIds, batchRows)
        projection(gathered).all().asScala
      }
  }

  /** Those of the lower join. A column that is in the key under any name gets none. */
  override def dictionaries(columns: java.util.List[Attribute], key: Key, tuning: Tuning): java.util.Map[Integer, Dictionary] = {
    val origins = Expressions.seq(columns).map(pipeline.origin)
    val ofKey = AttributeSet(key.parts.asScala.flatMap(part => origins.lift(part.column)))
    val kept = new java.util.HashMap[Integer, Dictionary]
    for {
      ours <- tasks
      (column, index) <- origins.zipWithIndex if !ofKey.contains(column)
      side <- Side.values
      dictionary <- Option(ours.dictionaries.on(side).get(SideLayout.indexOf(column, join.operands.layouts.on(side).scanned)))
    } kept.put(index, dictionary)
    kept
  }

  /** The loads of the lower join's tasks, so that they are placed under the same cap as the upper join's own. */
  override def sizesByPartition(tuning: Tuning): java.util.Optional[java.util.List[Volume]] =
    java.util.Optional.ofNullable(tasks.map(_.loads).orNull)

  override def rowBytes: java.util.OptionalDouble = tasks.fold(java.util.OptionalDouble.empty)(ours => java.util.OptionalDouble.of(ours.rowBytes))

  /** Those loads are no counts of its rows. */
  override def isFiltered: Boolean = true

  override def readsShuffle: Boolean = true

  /** A condition that tests every pair is too costly to evaluate twice, so such a join's output is copied. */
  override def isComputed: Boolean = !join.operands.residual.isEmpty || tasks.isEmpty

  override def storedBytes: Long = 0L
}

private object JoinOutputInput {
  def of(child: SparkPlan, droppedIfNull: Seq[Expression]): Option[JoinOutputInput] =
    SidePipeline.of(child, droppedIfNull)(_.isInstanceOf[LowerJoin])
      .map(pipeline => new JoinOutputInput(child, pipeline.source.asInstanceOf[LowerJoin], pipeline))
}
