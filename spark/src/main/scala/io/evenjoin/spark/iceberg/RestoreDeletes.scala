package io.evenjoin.spark.iceberg

import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2ScanRelation

/**
 * Gives Iceberg's scans their [[UnboundedDeletes]], in place. The planner runs this, because Spark builds the scans after
 * the last rule that an extension can add to its optimizer.
 */
private object RestoreDeletes extends Rule[LogicalPlan] {
  override def apply(query: LogicalPlan): LogicalPlan = {
    query.collectWithSubqueries { case source: DataSourceV2ScanRelation => source.scan }
      .filter(IcebergInternals.isScanOfFiles(_) && IcebergInternals.isTestedVersion)
      .foreach(IcebergInternals.addUnboundedDeletes)
    query
  }
}
