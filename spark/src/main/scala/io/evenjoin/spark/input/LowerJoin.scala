package io.evenjoin.spark.input

import io.evenjoin.spark.execution.round.LazyTasks
import io.evenjoin.spark.plan.TiledJoin
import io.evenjoin.spark.rows.Operands
import org.apache.spark.sql.execution.SparkPlan

/** Our operator, as our own operators above it see it. */
trait LowerJoin extends SparkPlan with TiledJoin {
  def operands: Operands

  /** Ask only once it has been executed. None if Spark's own join has taken its place. */
  def lazyTasks: Option[LazyTasks]

  override def keepsKeysWhole: Boolean = lazyTasks.exists(_.keepsKeysWhole)
}
