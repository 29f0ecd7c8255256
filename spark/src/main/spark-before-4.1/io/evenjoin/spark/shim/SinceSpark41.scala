package io.evenjoin.spark.shim

import org.apache.spark.sql.catalyst.expressions.{EvalMode, Expression}
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum

/**
 * What Spark 4.1 changed, for Spark 3.5 and 4.0. The file of this name in `src/main/spark-4.1+` says what each is for.
 */
object SinceSpark41 {
  def ansiSum(value: Expression): Sum = Sum(value, EvalMode.ANSI)

  def evalMode(sum: Sum): EvalMode.Value = sum.evalMode

  def plansSaveAsTable: Boolean = false
}
