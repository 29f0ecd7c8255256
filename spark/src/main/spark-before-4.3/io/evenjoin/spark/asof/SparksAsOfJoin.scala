package io.evenjoin.spark.asof

import org.apache.spark.sql.SparkSessionExtensions
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}

/** Before 4.3, Spark has no `ASOF JOIN`, and a `merge_asof` stays Spark's. */
object SparksAsOfJoin {
  def inject(extensions: SparkSessionExtensions): Unit = ()

  private[asof] def of(plan: LogicalPlan): Option[Join] = None

  private[asof] def reasonToTake(node: LogicalPlan, join: Join): Option[String] = None
}
