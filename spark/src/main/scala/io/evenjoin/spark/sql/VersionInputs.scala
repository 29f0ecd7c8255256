package io.evenjoin.spark.sql

import io.evenjoin.spark.scan.ScannedFiles
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.InsertIntoHadoopFsRelationCommand

/** Takes the versions of our write's inputs before planning, since adaptive execution reads some before our write starts. */
object VersionInputs extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan match {
    case write: InsertIntoHadoopFsRelationCommand if WritePolicy.plan(write).isRight => ScannedFiles.withVersions(write)
    case _ => plan
  }
}
