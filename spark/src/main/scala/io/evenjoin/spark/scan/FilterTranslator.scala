package io.evenjoin.spark.scan

import org.apache.parquet.filter2.predicate.{FilterApi, FilterPredicate, LogicalInverseRewriter}
import org.apache.parquet.schema.MessageType
import org.apache.spark.sql.execution.datasources.DataSourceUtils
import org.apache.spark.sql.execution.datasources.parquet.{ParquetFilters, ParquetOptions}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.sources.Filter

/** Makes the predicate that Spark's reader gives parquet-java for a file. It keeps the session's settings, which a worker lacks. */
private final class FilterTranslator(@transient private val conf: SQLConf, options: Map[String, String]) extends Serializable {
  private val rebaseMode = new ParquetOptions(options, conf).datetimeRebaseModeInRead
  private val pushesDates = conf.parquetFilterPushDownDate
  private val pushesTimestamps = conf.parquetFilterPushDownTimestamp
  private val pushesDecimals = conf.parquetFilterPushDownDecimal
  private val pushesStringPredicates = conf.parquetFilterPushDownStringPredicate
  private val inFilterThreshold = conf.parquetFilterPushDownInFilterThreshold
  private val caseSensitive = conf.caseSensitiveAnalysis

  /** @param property looks into the file's footer, and gives null for what is not there */
  def predicateFor(filters: Seq[Filter], schema: MessageType, property: String => String): Option[FilterPredicate] = {
    val translator = new ParquetFilters(
      schema,
      pushesDates,
      pushesTimestamps,
      pushesDecimals,
      pushesStringPredicates,
      inFilterThreshold,
      caseSensitive,
      DataSourceUtils.datetimeRebaseSpec(property, rebaseMode))
    filters.flatMap(translator.createFilter).reduceOption(FilterApi.and).map(LogicalInverseRewriter.rewrite)
  }
}
