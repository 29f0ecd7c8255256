package io.evenjoin.spark.write;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.rows.RowView;
import io.evenjoin.spark.rows.SideLayout;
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
import org.apache.spark.sql.catalyst.catalog.ExternalCatalogUtils;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;

/** Names a row's folder by the very cast and escaping that Spark's own writer uses. */
final class HiveFolders implements FolderIndex {
    private final Recipe recipe;
    private final Both<RowView> views;
    private final UnsafeProjection values;
    private final JoinedRow joined = new JoinedRow();
    private final Map<Values, Integer> numbers = new HashMap<>();
    private final List<UnsafeRow> byNumber = new ArrayList<>();

    /** A row's hash has a fixed seed. A hash map keeps colliding keys in a search tree, if it can compare them. */
    private record Values(UnsafeRow row) implements Comparable<Values> {
        @Override
        public int compareTo(Values other) {
            return Arrays.compare(row.getBytes(), other.row.getBytes());
        }
    }

    /** @param texts each column's value as a string, given a row of the columns alone */
    record Recipe(Both<SideLayout> layouts, List<Attribute> columns, List<String> names, List<Expression> texts)
            implements Serializable {
        static Recipe of(PlannedJoin join, Partitioning partitioning) {
            List<Attribute> columns = partitioning.fields().stream()
                    .map(field -> join.columns().get(field.ordinal()))
                    .map(column -> join.layouts().on(column.side()).scanned().get(column.index()))
                    .toList();
            return new Recipe(
                    join.layouts(),
                    columns,
                    partitioning.fields().stream().map(Partitioning.Field::name).toList(),
                    IntStream.range(0, columns.size())
                            .mapToObj(i -> new BoundReference(i, columns.get(i).dataType(), true))
                            .<Expression>map(value ->
                                    new Cast(value, DataTypes.StringType, Option.apply(partitioning.timeZone())))
                            .toList());
        }
    }

    HiveFolders(Recipe recipe) {
        this.recipe = recipe;
        views = recipe.layouts().map(layout -> layout.viewFor(recipe.columns()));
        values = SideLayout.projection(recipe.layouts(), recipe.columns());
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
        return byNumber.size() - 1;
    }

    @Override
    public String path(int folder) {
        return IntStream.range(0, recipe.names().size())
                .mapToObj(i -> ExternalCatalogUtils.getPartitionPathString(
                        recipe.names().get(i),
                        Objects.toString(recipe.texts().get(i).eval(byNumber.get(folder)), null)))
                .collect(Collectors.joining("/"));
    }
}
