package io.evenjoin.spark.rerun

import org.apache.spark.sql.catalyst.trees.TreeNodeTag
import org.apache.spark.sql.execution.SparkPlan
import scala.util.control.NonFatal

/** Making our operator's RDD runs jobs, and Spark 4 remembers what that has thrown. [[ReplanFailedCaches]] must know of it. */
object FailedOperators {
  private val Failed = TreeNodeTag[Unit]("evenjoin.failed")

  def contains(operator: SparkPlan): Boolean = operator.getTagValue(Failed).nonEmpty

  def addOnFailure[T](operator: SparkPlan)(make: => T): T =
    try make
    catch {
      case NonFatal(failure) =>
        operator.setTagValue(Failed, ())
        throw failure
    }
}
