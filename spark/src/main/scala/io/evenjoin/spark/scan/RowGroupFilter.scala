package io.evenjoin.spark.scan

import scala.jdk.CollectionConverters._
import scala.jdk.OptionConverters._

import io.evenjoin.spark.pruning.SafeFilters
import io.evenjoin.spark.shim.FileScans
import io.evenjoin.storage.scan.Footer
import java.util.BitSet
import org.apache.hadoop.conf.Configuration
import org.apache.parquet.filter2.predicate.FilterPredicate
import org.apache.parquet.filter2.statisticslevel.StatisticsFilter
import org.apache.parquet.schema.{LogicalTypeAnnotation, MessageType, Type}
import org.apache.spark.sql.catalyst.expressions.{And, Literal, PredicateHelper}
import org.apache.spark.sql.execution.{FileSourceScanExec, ScalarSubquery}
import org.apache.spark.sql.internal.SQLConf
import org.apache.spark.sql.sources.Filter
import org.apache.spark.sql.types.{DecimalType, StructType}

/**
 * Finds the row groups whose statistics rule out a scan's filters. Spark translates the filters and parquet-java judges
 * the statistics, as in Spark's own reader, so their rules for signs, calendars and old writers are ours too. They get
 * only what [[SafeFilters]] leaves them, which is more where a file's writer is known.
 *
 * @param scan its subqueries must have finished
 */
private final class RowGroupFilter(@transient private val scan: FileSourceScanExec)
    extends java.util.function.Function[Footer, BitSet] with PredicateHelper with Serializable {

  /** evenjoin gives a chunk with a NaN no bounds. These versions of parquet-java make NaN its maximum, which voids both. */
  private val CoversNaN = """(evenjoin version |parquet-mr version 1\.1[0-7]\.).*"""

  @transient private val session = scan.relation.sparkSession.sessionState
  @transient private val conf = session.conf
  private val isEnabled = RowGroupFilter.usesStatistics(conf, session.newHadoopConfWithOptions(scan.relation.options))
  private val ifNaNIsCovered = safeFilters(coversNaN = true)
  private val ofAnyWriter = safeFilters(coversNaN = false)

  // A worker that applies the filter has neither the scan nor the session's settings.
  private val required = scan.requiredSchema
  private val translator = new FilterTranslator(conf, scan.relation.options)

  override def apply(footer: Footer): BitSet = {
    val filters = if (footer.createdBy.matches(CoversNaN)) ifNaNIsCovered else ofAnyWriter
    val pruned = new BitSet
    for {
      file <- if (filters.isEmpty) None else footer.withStatistics.toScala
      predicate <- predicateFor(filters, footer, file.getFileMetaData.getSchema)
      (group, index) <- file.getBlocks.asScala.zipWithIndex
    } pruned.set(index, StatisticsFilter.canDrop(predicate, group.getColumns))
    pruned
  }

  private def safeFilters(coversNaN: Boolean): Seq[Filter] = scan.dataFilters.reduceOption(And).filter(_ => isEnabled).toSeq.flatMap { all =>
    val known = SafeFilters.revealed(all).transform { case subquery: ScalarSubquery => Literal(subquery.eval(), subquery.dataType) }
    FileScans.pushedFilters(scan.copy(dataFilters = splitConjunctivePredicates(SafeFilters.restate(known, _ => true, coversNaN))))
  }

  private def predicateFor(filters: Seq[Filter], footer: Footer, schema: MessageType): Option[FilterPredicate] = {
    val comparable = new MessageType(schema.getName, schema.getFields.asScala.filterNot(isWidenedIn(required)).asJava)
    translator.predicateFor(filters, comparable, footer.property(_).orElse(null))
  }

  /** Whether a decimal is read as another type. Spark would cut a filter's constant to the bits that the file has. */
  private def isWidenedIn(wanted: StructType)(stored: Type): Boolean =
    wanted.filter(_.name.equalsIgnoreCase(stored.getName)).map(_.dataType).exists {
      case struct: StructType => !stored.isPrimitive && stored.asGroupType.getFields.asScala.exists(isWidenedIn(struct))
      case decimal: DecimalType => stored.getLogicalTypeAnnotation != LogicalTypeAnnotation.decimalType(decimal.scale, decimal.precision)
      case _ => false
    }
}

private object RowGroupFilter {
  def usesStatistics(conf: SQLConf, hadoop: Configuration): Boolean =
    conf.parquetFilterPushDown && hadoop.getBoolean("parquet.filter.stats.enabled", true)
}
