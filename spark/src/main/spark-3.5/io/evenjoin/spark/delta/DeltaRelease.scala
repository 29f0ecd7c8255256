package io.evenjoin.spark.delta

import org.apache.spark.sql.{Dataset, SparkSession}
import org.apache.spark.sql.delta.DeltaLog
import org.apache.spark.sql.delta.actions.Metadata
import org.apache.spark.sql.delta.constraints.Constraint
import org.apache.spark.sql.delta.sources.DeltaSQLConf

/** Delta for Spark 3.5. The file of this name in `src/main/spark-4.x` says what each member is for. */
private object DeltaRelease {
  type Data = Dataset[_]

  val Versions: Seq[String] = Seq("3.3.")

  def prefixLength(spark: SparkSession, metadata: Metadata): Int = spark.sessionState.conf.getConf(DeltaSQLConf.DATA_SKIPPING_STRING_PREFIX_LENGTH)

  def validate(spark: SparkSession, constraints: Seq[Constraint], log: DeltaLog, metadata: Metadata): Unit = ()
}
