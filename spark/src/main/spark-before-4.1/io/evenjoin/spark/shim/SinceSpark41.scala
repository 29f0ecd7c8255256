package io.evenjoin.spark.shim

import org.apache.spark.sql.{SaveMode, SparkSessionExtensions}
import org.apache.spark.sql.catalyst.catalog.CatalogTable
import org.apache.spark.sql.catalyst.expressions.{EvalMode, Expression}
import org.apache.spark.sql.catalyst.expressions.aggregate.Sum
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.execution.datasources.CreateTable

/**
 * What Spark 4.1 changed, for Spark 3.5 and 4.0. The file of this name in `src/main/spark-4.1+` says what each is for.
 */
object SinceSpark41 {
  def ansiSum(value: Expression): Sum = Sum(value, EvalMode.ANSI)

  def evalMode(sum: Sum): EvalMode.Value = sum.evalMode

  def planSaveAsTable(extensions: SparkSessionExtensions): Unit = {
    extensions.injectCheckRule(spark => DeferredDrop.installIfNeeded(spark, _))
    extensions.injectResolutionRule(_ => PlanSaveAsTable)
  }

  def creationBySaveAsTable(table: CatalogTable, query: LogicalPlan): LogicalPlan = {
    val creation = CreateTable(table, SaveMode.Overwrite, Some(query))
    creation.setTagValue(PlanSaveAsTable.IsStep, ())
    creation
  }
}
