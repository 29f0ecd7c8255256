package io.evenjoin.spark.shim

import org.apache.spark.sql.catalyst.expressions.{EvalMode, Expression, NumericEvalContext}
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum

/** What Spark 4.1 changed. `src/main/spark-before-4.1` has the same for Spark 3.5 and 4.0. */
object SinceSpark41 {

  /** A sum that fails on overflow, whatever the session's mode. */
  def ansiSum(value: Expression): Sum = Sum(value, NumericEvalContext(EvalMode.ANSI))

  def evalMode(sum: Sum): EvalMode.Value = sum.evalContext.evalMode

  /** Whether `saveAsTable` is a command, which is planned before the old table is dropped. */
  def plansSaveAsTable: Boolean = true
}
