package io.evenjoin.spark.metrics

import io.evenjoin.core.report.{JoinReport, KeyPath}
import io.evenjoin.spark.settings.Setting
import io.evenjoin.spark.shim.SqlTab
import org.apache.spark.SparkContext
import org.apache.spark.sql.execution.SQLExecution
import org.apache.spark.sql.execution.metric.{SQLMetric, SQLMetrics}
import org.apache.spark.sql.internal.SQLConf
import scala.jdk.CollectionConverters._

/**
 * The join's metrics in Spark's SQL tab. They all come from the join's report, so a task that ran
 * twice counts once.
 */
object JoinMetrics {
  private final case class Metric(
      key: String,
      label: String,
      value: JoinReport => Long,
      create: (SparkContext, String) => SQLMetric = SQLMetrics.createMetric)

  private val FewestKeys = 5

  private val ofPlan = Seq(
    Metric("keysHotInBoth", "keys hot in both", _.keysOn(KeyPath.HOT_IN_BOTH)),
    Metric("keysHotInOne", "keys hot in one", _.keysOn(KeyPath.HOT_IN_ONE)),
    Metric("rounds", "rounds", _.rounds.toLong))

  /** Under Spark's operators, these are known only once all the output has been read. */
  private val ofOutput = Seq(
    // A partial aggregate may represent more rows than a long holds.
    Metric("numOutputRows", "number of output rows", report => BigInt(report.counts.withProjected(0).result).min(Long.MaxValue).toLong),
    Metric("rowsHotInBoth", "rows of keys hot in both", _.counts.hotInBoth),
    Metric("rowsHotInOne", "rows of keys hot in one", _.counts.hotInOne),
    Metric("rowsCold", "rows of cold keys", _.counts.cold),
    Metric("rowsPadded", "rows with padding", _.counts.padding),
    Metric("loadPercent", "busiest worker's load, % of the average", report => (100 * report.loadRatio).round),
    Metric("byteLoadPercent", "busiest worker's load in bytes, % of the average", report => (100 * report.byteLoadRatio).round),
    Metric("shuffledBytes", "shuffle bytes fetched", _.shuffledBytes, SQLMetrics.createSizeMetric(_, _)),
    Metric("spilledBytes", "spill size", _.spilledBytes, SQLMetrics.createSizeMetric(_, _)))

  def create(spark: SparkContext): Map[String, SQLMetric] =
    (ofPlan ++ ofOutput).map(metric => metric.key -> metric.create(spark, metric.label)).toMap

  /** The metrics of the heaviest keys. A metric holds only a number, so the key is in its label. */
  def ofKeys(spark: SparkContext, conf: SQLConf, report: JoinReport): Map[String, SQLMetric] = {
    val byValue = Setting.SHOWN_KEYS.number(conf).min(Int.MaxValue).toInt
    val shown = report.hotKeys.asScala.take(byValue.max(FewestKeys))
    val metrics = for {
      (key, rank) <- shown.zip(1 to shown.size)
      (side, rows) <- Seq("left" -> key.leftRows, "right" -> key.rightRows)
    } yield {
      val value = if (rank <= byValue) s" [${sanitized(key.value, conf)}]" else ""
      val metric = SQLMetrics.createMetric(spark, s"hot key $rank$value, $side rows")
      metric.set(rows)
      s"hotKey$rank$side" -> metric
    }
    metrics.toMap
  }

  def postPlan(spark: SparkContext, metrics: Map[String, SQLMetric], ofKeys: Map[String, SQLMetric], report: JoinReport): Unit = {
    if (ofKeys.nonEmpty) SqlTab.redraw(spark, execution(spark))
    post(spark, set(ofPlan, metrics, report) ++ ofKeys.values)
  }

  def postOutput(spark: SparkContext, execution: String, metrics: Map[String, SQLMetric], report: JoinReport): Unit =
    SQLMetrics.postDriverMetricUpdates(spark, execution, set(ofOutput, metrics, report))

  private def set(some: Seq[Metric], metrics: Map[String, SQLMetric], report: JoinReport): Seq[SQLMetric] = some.map { metric =>
    metrics(metric.key).set(metric.value(report))
    metrics(metric.key)
  }

  /** Sends values that were set on the driver to the SQL tab. */
  def post(spark: SparkContext, metrics: Iterable[SQLMetric]): Unit =
    SQLMetrics.postDriverMetricUpdates(spark, execution(spark), metrics.toSeq)

  /** The id of the SQL execution that this thread works for. */
  def execution(spark: SparkContext): String = spark.getLocalProperty(SQLExecution.EXECUTION_ID_KEY)

  /**
   * Redacts and escapes a key, because it comes from the data and Spark's UI renders a label as
   * markup.
   */
  private def sanitized(key: String, conf: SQLConf): String =
    conf.stringRedactionPattern.fold(key)(_.replaceAllIn(key, "(redacted)")).replaceAll("[^\\p{L}\\p{N} _.,:/@+()-]", "?")
}
