package io.evenjoin.cli.text;

import io.evenjoin.storage.definition.ReadOptions;
import java.util.Set;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.json.JsonFileFormat;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import scala.Function1;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/** Spark's JSON format, with {@link ZoneAbbreviations}. */
@SuppressWarnings("serial") // Only its readers are sent to tasks.
final class JsonFormat extends JsonFileFormat {
    private final ReadOptions options;

    JsonFormat(ReadOptions options) {
        this.options = options;
    }

    @Override
    public Function1<PartitionedFile, Iterator<InternalRow>> buildReader(
            SparkSession spark,
            StructType columns,
            StructType partitions,
            StructType required,
            Seq<Filter> filters,
            Map<String, String> sparkOptions,
            Configuration hadoop) {
        ZoneAbbreviations zones = new ZoneAbbreviations(
                options, Set.of(columns.names()), spark.sessionState().conf().sessionLocalTimeZone());
        return zones.mayOccurIn(columns)
                ? zones.reader(
                        columns,
                        required,
                        (all, some) -> super.buildReader(
                                spark, all, partitions, some, filters.toList().take(0), sparkOptions, hadoop))
                : super.buildReader(spark, columns, partitions, required, filters, sparkOptions, hadoop);
    }
}
