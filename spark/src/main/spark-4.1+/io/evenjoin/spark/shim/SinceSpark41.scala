package io.evenjoin.spark.shim

import org.apache.spark.sql.{SaveMode, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.expressions.{EvalMode, Expression, NumericEvalContext}
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.CreateTable

/** What Spark 4.1 changed. `src/main/spark-before-4.1` has the same for Spark 3.5 and 4.0. */
object SinceSpark41 {

  /** A sum that fails on overflow, whatever the session's mode. */
  def ansiSum(value: Expression): Sum = Sum(value, NumericEvalContext(EvalMode.ANSI))

  def evalMode(sum: Sum): EvalMode.Value = sum.evalContext.evalMode

  /** Nothing is needed: `saveAsTable` is a command, which is planned before the old table is dropped. */
  def planSaveAsTable(extensions: SparkSessionExtensions): Unit = ()

  /** The step of that command which writes the new table. */
  def creationBySaveAsTable(table: CatalogTable, query: LogicalPlan): LogicalPlan = CreateTable(table, SaveMode.Overwrite, Some(query))
}
