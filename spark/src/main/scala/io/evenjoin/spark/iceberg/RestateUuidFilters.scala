package io.evenjoin.spark.iceberg

import io.evenjoin.spark.pruning.SafeFilters
import org.apache.iceberg.spark.source.SparkTable
import org.apache.iceberg.types.Type
import org.apache.spark.sql.catalyst.expressions.{Attribute, Expression, GetStructField}
import org.apache.spark.sql.catalyst.plans.logical.{Filter, LogicalPlan}
import org.apache.spark.sql.catalyst.rules.Rule
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation
import scala.jdk.CollectionConverters._

/**
 * Keeps Iceberg from skipping by the bounds of a UUID. Its Java library orders UUIDs as two signed numbers, while Spark
 * orders their text, and Parquet and PyIceberg their bytes.
 */
final class RestateUuidFilters extends Rule[LogicalPlan] {
  override def apply(plan: LogicalPlan): LogicalPlan = plan.transformUp {
    case filter: Filter =>
      val sources = filter.collect { case source: DataSourceV2Relation if source.table.isInstanceOf[SparkTable] => source }
      filter.mapExpressions { condition =>
        SafeFilters.withNullTests(condition, SafeFilters.hideAll(condition, column => sources.exists(isUuid(column, _))))
      }
  }

  /** An older snapshot is read by an older schema. */
  private def isUuid(column: Expression, source: DataSourceV2Relation): Boolean = nameOf(column, source).exists { name =>
    source.table.asInstanceOf[SparkTable].table.schemas.values.asScala
      .exists(schema => Option(schema.findType(name)).exists(_.typeId == Type.TypeID.UUID))
  }

  private def nameOf(column: Expression, source: DataSourceV2Relation): Option[String] = column match {
    case field: GetStructField => nameOf(field.child, source).map(_ + "." + field.childSchema(field.ordinal).name)
    case attribute: Attribute => source.output.find(_.exprId == attribute.exprId).map(_.name)
    case _ => None
  }
}
