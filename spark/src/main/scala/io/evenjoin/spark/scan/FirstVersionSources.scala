package io.evenjoin.spark.scan

import org.apache.spark.sql.SparkSession
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.{HadoopFsRelation, LogicalRelation}
import org.apache.spark.sql.execution.datasources.v2.{DataSourceV2Relation, FileTable}
import scala.jdk.CollectionConverters._

/**
 * Reads the tables of the second version of Spark's file sources by the first, as Spark does by default. The second
 * builds its readers after the last rule that an extension can add, so they could neither compare the files' versions nor doubt
 * their statistics.
 */
object FirstVersionSources extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformDownWithSubqueries { case scan: DataSourceV2Relation =>
    scan.table match {
      case table: FileTable
          if table.getClass.getName.startsWith("org.apache.spark.") && ScannedFiles.mayChange(table.fileIndex) &&
            scan.output.forall(column => table.schema.fieldNames.contains(column.name)) =>
        val format = table.fallbackFileFormat.getDeclaredConstructor().newInstance()
        val options = (table.properties.asScala ++ scan.options.asCaseSensitiveMap.asScala).toMap
        val files =
          HadoopFsRelation(table.fileIndex, table.fileIndex.partitionSchema, table.dataSchema, None, format, options)(SparkSession.active)
        LogicalRelation(files).copy(output = scan.output)
      case _ => scan
    }
  }
}
