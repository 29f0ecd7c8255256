package io.evenjoin.spark.scan

import io.evenjoin.spark.settings.Setting
import org.apache.hadoop.conf.Configuration
import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.{ColumnarRule, FileSourceScanExec, SparkPlan}
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.StructType

/** Spark's Parquet format, which skips rows only by statistics that are trusted or tested. */
final class GuardedParquet extends ParquetFileFormat {
  override def buildReaderWithPartitionValues(
      spark: SparkSession,
      dataSchema: StructType,
      partitionSchema: StructType,
      requiredSchema: StructType,
      filters: Seq[Filter],
      options: Map[String, String],
      hadoop: Configuration): VersionCheck.Reader =
    TrustedPushdown.reader(spark, filters, options, hadoop) {
      super.buildReaderWithPartitionValues(spark, dataSchema, partitionSchema, requiredSchema, _, options, _)
    }
}

/** Guards Spark's own scans of Parquet in any query, since each may fill a cache or a table that a join reads later. */
object SparksParquetScans extends ColumnarRule {

  /** All Parquet formats compare equal, so Spark would drop the change without another option. */
  private val Guarded: (String, String) = "evenjoin.guarded" -> "true"

  /** It runs late, since other rules and extensions know Spark's format by its class. */
  override def postColumnarTransitions: Rule[SparkPlan] = _.transformUp {
    case scan: FileSourceScanExec
        if scan.relation.fileFormat.getClass == classOf[ParquetFileFormat] && scan.dataFilters.nonEmpty &&
          !Setting.MODE.text(scan.conf).equalsIgnoreCase("never") =>
      val files = scan.relation
      scan.copy(relation = files.copy(fileFormat = new GuardedParquet, options = files.options + Guarded)(files.sparkSession))
  }

  /** A rule of the optimizer, so that such a table can still be described or dropped. */
  object RefuseVectoredReads extends Rule[LogicalPlan] {
    override def apply(plan: LogicalPlan): LogicalPlan = {
      plan.collectLeaves().foreach {
        case table: LogicalRelation =>
          Some(table.relation).collect { case files: HadoopFsRelation if files.fileFormat.isInstanceOf[ParquetFileFormat] => files.options }
            .flatMap(_.get(VectoredReads.ENABLED)).foreach(VectoredReads.requireOff)
        case table: DataSourceV2Relation if table.table.isInstanceOf[FileTable] =>
          Option(table.options.get(VectoredReads.ENABLED)).foreach(VectoredReads.requireOff)
        case _ =>
      }
      plan
    }
  }
}
