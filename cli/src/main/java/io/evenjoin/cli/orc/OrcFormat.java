package io.evenjoin.cli.orc;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.io.Serializable;
import java.util.Set;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.orc.OrcFileFormat;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import org.apache.spark.util.TaskCompletionListener;
import scala.Function1;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/**
 * Spark's ORC format, except that {@link OrcRows} reads the dates and timestamps of other writers. Spark would take
 * their old dates for Julian ones, move their timestamps by the machine's time zone, and drop nanoseconds.
 */
@SuppressWarnings("serial") // Only its readers are sent to tasks.
public final class OrcFormat extends OrcFileFormat {
    private final Set<Path> withTimes;

    /** @param withTimes the files of other writers that have dates or timestamps */
    public OrcFormat(Set<Path> withTimes) {
        this.withTimes = Set.copyOf(withTimes);
    }

    @Override
    public boolean supportBatch(SparkSession spark, StructType schema) {
        return withTimes.isEmpty() && super.supportBatch(spark, schema);
    }

    @Override
    public Function1<PartitionedFile, Iterator<InternalRow>> buildReaderWithPartitionValues(
            SparkSession spark,
            StructType columns,
            StructType partitions,
            StructType required,
            Seq<Filter> filters,
            Map<String, String> options,
            Configuration hadoop) {
        Function1<PartitionedFile, Iterator<InternalRow>> plain = super.buildReaderWithPartitionValues(
                spark, columns, partitions, required, filters, options, new Configuration(hadoop));
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        return new FileReader(
                plain, withTimes, required, partitions, context.broadcast(new SerializableConfiguration(hadoop)));
    }

    private record FileReader(
            Function1<PartitionedFile, Iterator<InternalRow>> plain,
            Set<Path> withTimes,
            StructType required,
            StructType partitions,
            Broadcast<SerializableConfiguration> hadoop)
            implements Function1<PartitionedFile, Iterator<InternalRow>>, Serializable {
        @Override
        public Iterator<InternalRow> apply(PartitionedFile file) {
            if (!withTimes.contains(file.toPath())) {
                return plain.apply(file);
            }
            OrcRows rows =
                    Uncheck.get(() -> new OrcRows(file, required, hadoop.value().value()));
            TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> IOUtils.closeQuietly(rows));
            UnsafeProjection unsafe =
                    UnsafeProjection.create(new StructType(ArrayUtils.addAll(required.fields(), partitions.fields())));
            return asScala(rows).<InternalRow>map(row -> unsafe.apply(new JoinedRow(row, file.partitionValues())));
        }
    }
}
