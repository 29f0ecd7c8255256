package io.evenjoin.spark.plan

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.execution.{ColumnarRule, SparkPlan}

/**
 * Extensions such as Gluten and Comet, whose columnar rules replace Spark's operators. They name some of their classes in
 * Spark's packages, so a class is judged by the jar that it comes from.
 */
private[spark] object OtherExtensions {
  def areIn(spark: SparkSession): Boolean = !spark.sessionState.columnarRules.forall(isOurs)

  def isOurs(rule: ColumnarRule): Boolean = jarOf(rule.getClass) == jarOf(getClass)

  def areInActiveSession: Boolean = SparkSession.getActiveSession.exists(areIn)

  def haveMade(node: SparkPlan): Boolean = Option(node.session).exists(areIn) &&
    !Set(jarOf(classOf[SparkPlan]), jarOf(getClass)).contains(jarOf(node.getClass))

  private def jarOf(kind: Class[_]): Option[String] =
    Option(kind.getProtectionDomain.getCodeSource).map(source => String.valueOf(source.getLocation))
}
