package io.evenjoin.spark.input

import io.evenjoin.spark.execution.LazyTasks
import io.evenjoin.spark.rows.Operands
import org.apache.spark.sql.execution.SparkPlan

/** Our operator, as a join above it sees it. */
trait LowerJoin extends SparkPlan {
  def operands: Operands

  /** Ask only once it has been executed. None if Spark's own join has taken its place. */
  def lazyTasks: Option[LazyTasks]
}
