package io.evenjoin.spark.write;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.spark.execution.output.ResultShape;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.RowView;
import io.evenjoin.storage.partitioned.FolderIndex;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;

/**
 * Gives each row its Hive-style partition folder, with the same cast and escaping as Spark's
 * writer.
 */
final class HivePartitionIndex implements FolderIndex {
    private final Spec spec;
    private final Both<RowView> views;
    private final UnsafeProjection values;
    private final JoinedRow joined = new JoinedRow();
    private final Map<Values, Integer> numbers = new HashMap<>();
    private final List<UnsafeRow> byNumber = new ArrayList<>();

    /**
     * Comparable, because a row's hash has a fixed seed and a hash map keeps colliding keys in a
     * tree only if it can compare them.
     */
    private record Values(UnsafeRow row) implements Comparable<Values> {
        @Override
        public int compareTo(Values other) {
            return Arrays.compare(row.getBytes(), other.row.getBytes());
        }
    }

    /**
     * The partition columns. {@code texts} cast each to a string, given a row of those columns
     * alone.
     */
    record Spec(
            Both<List<Attribute>> sides,
            List<Attribute> columns,
            List<String> names,
            List<Expression> texts,
            String timeZone)
            implements Serializable {
        static Spec of(ResultShape shape, Partitioning partitioning) {
            Both<List<Attribute>> sides = shape.sides();
            List<Attribute> columns = partitioning.fields().stream()
                    .map(field -> shape.columns().get(field.ordinal()))
                    .map(column -> sides.on(column.side()).get(column.index()))
                    .toList();
            return new Spec(
                    sides,
                    columns,
                    partitioning.fields().stream().map(Partitioning.Field::name).toList(),
                    IntStream.range(0, columns.size())
                            .mapToObj(i -> new BoundReference(i, columns.get(i).dataType(), true))
                            .<Expression>map(value ->
                                    new Cast(value, DataTypes.StringType, Option.apply(partitioning.timeZone())))
                            .toList(),
                    partitioning.timeZone());
        }
    }

    HivePartitionIndex(Spec spec) {
        this.spec = spec;
        views = spec.sides().map(side -> RowView.of(side, spec.columns()));
        List<Attribute> pair = Stream.concat(spec.sides().left().stream(), spec.sides().right().stream())
                .toList();
        values = Expressions.projection(Expressions.bind(spec.columns(), pair));
    }

    @Override
    public int of(Batch left, int leftRow, Batch right, int rightRow) {
        UnsafeRow row = values.apply(
                joined.apply(views.left().at(left, leftRow), views.right().at(right, rightRow)));
        Integer known = numbers.get(new Values(row));
        if (known != null) {
            return known;
        }
        UnsafeRow kept = row.copy();
        numbers.put(new Values(kept), byNumber.size());
        byNumber.add(kept);
        for (int i = 0; i < spec.columns().size(); i++) {
            DataType type = spec.columns().get(i).dataType();
            PartitionText.requireCanHold(spec.names().get(i), kept.get(i, type), type, spec.timeZone());
        }
        return byNumber.size() - 1;
    }

    @Override
    public String path(int folder) {
        List<String> texts = values(folder);
        return IntStream.range(0, texts.size())
                .mapToObj(i ->
                        ExternalCatalogUtils.getPartitionPathString(spec.names().get(i), texts.get(i)))
                .collect(Collectors.joining("/"));
    }

    @Override
    public List<String> values(int folder) {
        return spec.texts().stream()
                .map(text -> Objects.toString(text.eval(byNumber.get(folder)), null))
                .toList();
    }
}
