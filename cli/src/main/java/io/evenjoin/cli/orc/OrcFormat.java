package io.evenjoin.cli.orc;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.cli.rows.FileRows;
import java.io.Serializable;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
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
import scala.Function1;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/**
 * Spark's ORC format, except that {@link OrcRows} reads the dates and timestamps of other writers. Spark would take
 * their old dates for Julian ones, move their timestamps by the machine's time zone, and drop nanoseconds. {@link OrcRows}
 * also reads by name the columns {@code _col0}, {@code _col1} and so on, which Spark would match by position.
 *
 * <p>ORC's reader gets no filter, since it would skip rows that pass. It compares the bounds of text in another order than
 * they were found in, and some writers' Bloom filters lack values.
 */
@SuppressWarnings("serial") // Only its readers are sent to tasks.
public final class OrcFormat extends OrcFileFormat {
    private final Set<Path> misread;

    /** @param misread the files that Spark would misread in one of these ways */
    public OrcFormat(Set<Path> misread) {
        this.misread = Set.copyOf(misread);
    }

    @Override
    public boolean supportBatch(SparkSession spark, StructType schema) {
        return misread.isEmpty() && super.supportBatch(spark, schema);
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
                spark,
                columns,
                partitions,
                required,
                asScala(List.<Filter>of()).toSeq(),
                options,
                new Configuration(hadoop));
        JavaSparkContext context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        return new FileReader(
                plain, misread, required, partitions, context.broadcast(new SerializableConfiguration(hadoop)));
    }

    private record FileReader(
            Function1<PartitionedFile, Iterator<InternalRow>> plain,
            Set<Path> misread,
            StructType required,
            StructType partitions,
            Broadcast<SerializableConfiguration> hadoop)
            implements Function1<PartitionedFile, Iterator<InternalRow>>, Serializable {
        @Override
        public Iterator<InternalRow> apply(PartitionedFile file) {
            if (!misread.contains(file.toPath())) {
                return plain.apply(file);
            }
            OrcRows rows =
                    Uncheck.get(() -> new OrcRows(file, required, hadoop.value().value()));
            UnsafeProjection unsafe =
                    UnsafeProjection.create(new StructType(ArrayUtils.addAll(required.fields(), partitions.fields())));
            return new FileRows(rows, rows)
                    .<InternalRow>map(row -> unsafe.apply(new JoinedRow(row, file.partitionValues())));
        }
    }
}
