package io.evenjoin.spark.notebook

import com.fasterxml.jackson.databind.ObjectMapper
import io.evenjoin.core.error.{ErrorCode, EvenJoinException}
import io.evenjoin.core.report.{JoinProgress, Units}
import io.evenjoin.core.size.SizeForecast
import io.evenjoin.spark.aggregate.AggregateBeforeJoin
import io.evenjoin.spark.operator.{ForcedJoin, PlannedJoin}
import io.evenjoin.spark.plan.JoinTypes
import io.evenjoin.spark.report.{HotKeyTable, ReportPage}
import io.evenjoin.storage.commit.Manifest
import io.evenjoin.storage.table.TableFiles
import java.util.Locale
import org.apache.spark.sql.{Dataset, SparkSession}
import org.apache.spark.sql.catalyst.planning.ExtractEquiJoinKeys
import org.apache.spark.sql.catalyst.plans.logical.{Join, LogicalPlan}
import org.apache.spark.sql.internal.SQLConf

/**
 * The Python package's `explain` and `report`. Both return text, which is all that passes well between the languages.
 */
object Notebook {

  /**
   * Predicts the query's last join, with the filters and columns that the optimizer has pushed into its sides. Returns
   * JSON.
   */
  def explain(query: Dataset[_]): String = {
    val join = withoutEagerAggregation(query)
      .collectFirst { case join: Join if ExtractEquiJoinKeys.unapply(join).nonEmpty && JoinTypes.of(join.joinType).nonEmpty => join }
      .getOrElse(throw new EvenJoinException(
        ErrorCode.BAD_QUERY,
        "The query has no join with an equality between its sides.",
        "Give the DataFrame of one, and not a cached one."))
    if (join.subqueries.nonEmpty) {
      throw new EvenJoinException(ErrorCode.BAD_QUERY, "The join's condition has a subquery, which explain cannot run.", "Put its value in its place.")
    }
    val forced = ForcedJoin.of(query.sparkSession.sessionState.executePlan(join))
    json(forced.whenReady(PlannedJoin.of(join.schema, forced).predict(JoinProgress.NONE)))
  }

  def report(spark: SparkSession, folder: String, redact: Boolean): String = {
    val hadoop = spark.sessionState.newHadoopConf()
    val path = TableFiles.qualified(hadoop, folder)
    new ReportPage(path.getName, Manifest.read(hadoop, path), redact).html
  }

  /** The optimized plan, in which no side of a join has become an aggregate. */
  private def withoutEagerAggregation(query: Dataset[_]): LogicalPlan = {
    val state = query.sparkSession.sessionState
    val conf = state.conf.clone()
    conf.setConfString("spark.sql.optimizer.excludedRules", (conf.optimizerExcludedRules.toSeq :+ AggregateBeforeJoin.ruleName).mkString(","))
    SQLConf.withExistingConf(conf)(state.executePlan(query.queryExecution.commandExecuted).optimizedPlan)
  }

  private def json(size: SizeForecast): String = {
    val forecast = size.forecast
    val json = new ObjectMapper().createObjectNode()
      .put("left_rows", forecast.leftRows)
      .put("right_rows", forecast.rightRows)
      .put("least_rows", forecast.leastRows)
      .put("estimated_rows", size.estimatedRows)
      .put("estimated_bytes", BigDecimal(size.estimatedBytes).toBigInt.bigInteger)
      .put("text", text(size))
    val keys = json.putArray("hot_keys")
    forecast.hotKeys.forEach { key =>
      keys.addObject()
        .put("value", key.value)
        .put("left_rows", key.leftRows)
        .put("right_rows", key.rightRows)
        .put("pairs", key.pairs)
        .put("path", key.path.name.toLowerCase(Locale.ROOT))
    }
    json.toString
  }

  private def text(size: SizeForecast): String =
    s"""Left     ${Units.count(size.forecast.leftRows)} rows
       |Right    ${Units.count(size.forecast.rightRows)} rows
       |Result   about ${Units.count(size.estimatedRows)} rows; at least ${Units.count(size.forecast.leastRows)} for certain
       |Size     about ${Units.bytes(size.estimatedBytes)} as Parquet, estimated by writing a sample
       |""".stripMargin + HotKeyTable.of(size.forecast.hotKeys)
}
