package io.evenjoin.spark.rerun

import org.apache.spark.sql.execution.SparkPlan

/** `EvenJoinExec`, for the packages below it, which must recognise it in a plan. */
trait JoinOperator extends SparkPlan {
  private[spark] def reruns: SideReruns
}
