package io.evenjoin.spark.scan;

import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.shim.FileScans;
import io.evenjoin.storage.scan.Footer;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.filter2.predicate.FilterApi;
import org.apache.parquet.filter2.predicate.FilterPredicate;
import org.apache.parquet.filter2.predicate.LogicalInverseRewriter;
import org.apache.parquet.filter2.statisticslevel.StatisticsFilter;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.datasources.DataSourceUtils;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFilters;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import scala.Option;
import scala.jdk.javaapi.OptionConverters;

/**
 * Finds the row groups whose statistics rule out a scan's filters. Spark translates the filters and parquet-java judges
 * the statistics, as in Spark's own reader, so their rules for NaN, signs, calendars and old writers are ours too.
 */
record RowGroupFilter(List<Filter> filters, SQLConf conf, String datetimeRebaseMode) {
    static final RowGroupFilter NONE = new RowGroupFilter(List.of(), null, null);

    /** The scan's subqueries must have finished. */
    static RowGroupFilter of(FileSourceScanExec scan) {
        SQLConf conf = scan.relation().sparkSession().sessionState().conf();
        boolean enabled = conf.parquetFilterPushDown()
                && scan.relation()
                        .sparkSession()
                        .sessionState()
                        .newHadoopConfWithOptions(scan.relation().options())
                        .getBoolean("parquet.filter.stats.enabled", true);
        String mode = new ParquetOptions(scan.relation().options(), conf).datetimeRebaseModeInRead();
        return enabled ? new RowGroupFilter(Expressions.list(FileScans.pushedFilters(scan)), conf, mode) : NONE;
    }

    BitSet pruned(Footer footer) {
        BitSet pruned = new BitSet();
        if (!filters.isEmpty()) {
            footer.withStatistics()
                    .ifPresent(file -> predicate(footer, file).ifPresent(predicate -> {
                        List<BlockMetaData> groups = file.getBlocks();
                        for (int group = 0; group < groups.size(); group++) {
                            pruned.set(
                                    group,
                                    StatisticsFilter.canDrop(
                                            predicate, groups.get(group).getColumns()));
                        }
                    }));
        }
        return pruned;
    }

    private Optional<FilterPredicate> predicate(Footer footer, ParquetMetadata file) {
        ParquetFilters translator = new ParquetFilters(
                file.getFileMetaData().getSchema(),
                conf.parquetFilterPushDownDate(),
                conf.parquetFilterPushDownTimestamp(),
                conf.parquetFilterPushDownDecimal(),
                conf.parquetFilterPushDownStringPredicate(),
                conf.parquetFilterPushDownInFilterThreshold(),
                conf.caseSensitiveAnalysis(),
                DataSourceUtils.datetimeRebaseSpec(key -> footer.property(key).orElse(null), datetimeRebaseMode),
                Option.empty());
        return filters.stream()
                .flatMap(filter -> OptionConverters.toJava(translator.createFilter(filter)).stream())
                .reduce(FilterApi::and)
                .map(LogicalInverseRewriter::rewrite);
    }
}
