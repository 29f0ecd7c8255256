package io.evenjoin.spark.delta

import org.apache.spark.sql.catalyst.expressions.Expression
import org.apache.spark.sql.{DataFrame, SparkSession}
import org.apache.spark.sql.delta.DeltaLog
import org.apache.spark.sql.delta.actions.Metadata
import org.apache.spark.sql.delta.constraints.{CheckDeltaInvariant, Constraint, Constraints}
import org.apache.spark.sql.delta.stats.StatsCollectionUtils

/** What differs between Delta for Spark 4 and Delta for Spark 3.5. */
private object DeltaRelease {

  /** What a transaction normalizes. */
  type Data = DataFrame

  /** What a transaction must refuse because of a bug in this release. */
  trait Guards

  /** We extend classes that Delta may change in any release. */
  val Versions: Seq[String] = Seq("4.4.", "4.5.")

  /** To how many characters the bounds of a string are cut. */
  def prefixLength(spark: SparkSession, metadata: Metadata): Int = StatsCollectionUtils.getDataSkippingStringPrefixLength(spark, metadata)

  /** What Delta checks of the constraints themselves before it writes. */
  def validate(spark: SparkSession, constraints: Seq[Constraint], log: DeltaLog, metadata: Metadata): Unit =
    Constraints.validateCheckConstraints(spark, constraints, log, metadata.schema)

  /** The check as an expression whose children are all that it reads. */
  def asExpression(check: CheckDeltaInvariant): Expression = check
}
