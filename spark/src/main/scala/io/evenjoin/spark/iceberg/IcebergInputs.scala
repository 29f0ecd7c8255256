package io.evenjoin.spark.iceberg

import io.evenjoin.spark.tableformat.PlainParquetInputs
import org.apache.iceberg.FileScanTask
import org.apache.spark.sql.catalyst.expressions.{AttributeSet, Expression}
import org.apache.spark.sql.execution.SparkPlan
import org.apache.spark.sql.execution.datasources.v2.BatchScanExec
import scala.jdk.CollectionConverters._

/** Reads an Iceberg table as plain Parquet, where [[IcebergSnapshot]] allows. */
final class IcebergInputs extends PlainParquetInputs {

  override protected def plain(operator: SparkPlan, filters: Seq[Expression], used: AttributeSet): Option[SparkPlan] = operator match {
    case scan: BatchScanExec
        if IcebergInternals.isTableScan(scan.scan) && IcebergInternals.isTestedVersion && scan.runtimeFilters.isEmpty =>
      val planned = IcebergInternals.planned(scan.scan)
      val tasks = planned.tasks.asScala.collect { case task: FileScanTask => task }
      if (tasks.size < planned.tasks.size) None
      else IcebergSnapshot
        .asPlain(scan.session, IcebergFiles.hadoopOf(planned.table), planned.table, planned.schema, scan.schema, tasks.asJava,
          IcebergSnapshot.usesHadoop(planned.table.io, _))
        .map(scanOf(scan, _, scan.output, Nil, scan.output))
    case _ => None
  }
}
