package io.evenjoin.spark.sql

import io.evenjoin.spark.plan.LateJoins
import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule

/**
 * Pins the versions of our write's input files before planning, since adaptive execution reads some
 * before the write starts.
 */
object PinInputVersions extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan =
    if (WritePolicy.plan(LateJoins.madeIn(plan)).exists(_.isRight)) ScannedFiles.withVersions(plan) else plan
}
