package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.StoredRows;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyLabels;
import io.evenjoin.spark.shim.TaskKill;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.CatalystTypeConverters;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;

/**
 * The columns of one side's batches: those scanned, then those computed from them. A key that is a plain column is used
 * where it is, so the common join computes and carries nothing extra.
 *
 * @param namedParts how many leading parts of the key come from the query, and are shown in reports. We added any
 *     others.
 */
public record SideLayout(List<Attribute> scanned, List<Expression> computed, Key key, int namedParts)
        implements Serializable {
    private static final int MAX_LABEL_CHARS = 80;

    /** @param required values other than the key's without which a row matches nothing */
    public static SideLayout of(
            List<Attribute> scanned,
            List<Expression> keyParts,
            List<Boolean> nullsEqual,
            int namedParts,
            List<Expression> required) {
        List<Expression> columns = new ArrayList<>(scanned);
        List<Key.Part> parts = new ArrayList<>();
        for (int part = 0; part < keyParts.size(); part++) {
            parts.add(new Key.Part(columnFor(keyParts.get(part), columns), nullsEqual.get(part)));
        }
        Key key = new Key(
                parts, required.stream().map(value -> columnFor(value, columns)).toList());
        return new SideLayout(scanned, List.copyOf(columns.subList(scanned.size(), columns.size())), key, namedParts);
    }

    private static int columnFor(Expression value, List<Expression> columns) {
        if (indexOf(value, columns) < 0) {
            columns.add(value);
        }
        return indexOf(value, columns);
    }

    /** The same layout with these columns too, unless it has them. */
    public SideLayout with(List<Expression> values) {
        List<Expression> columns = columns();
        values.forEach(value -> columnFor(value, columns));
        return new SideLayout(scanned, List.copyOf(columns.subList(scanned.size(), columns.size())), key, namedParts);
    }

    /** Where an expression is among some columns, or -1. */
    public static int indexOf(Expression expression, List<? extends Expression> columns) {
        return IntStream.range(0, columns.size())
                .filter(column -> isSame(columns.get(column), expression))
                .findFirst()
                .orElse(-1);
    }

    /** Which of the columns these expressions read. */
    public static List<Integer> readBy(List<? extends Expression> expressions, List<Attribute> columns) {
        return IntStream.range(0, columns.size())
                .filter(column -> isUsedBy(expressions, columns.get(column)))
                .boxed()
                .toList();
    }

    /** A column is known by its id. Planning may change what its type says of nulls, as it does for {@code _metadata}. */
    private static boolean isSame(Expression one, Expression other) {
        if (one instanceof Attribute column && other instanceof Attribute wanted) {
            return column.exprId().equals(wanted.exprId());
        }
        return one.equals(other) || one.semanticEquals(other);
    }

    /** Takes these columns from a left row joined to a right row. For use in one task. */
    public static UnsafeProjection projection(Both<SideLayout> layouts, List<Attribute> columns) {
        return Expressions.projection(Expressions.bind(columns, sideBySide(layouts)));
    }

    /** The columns of a pair of rows. */
    static List<Attribute> sideBySide(Both<SideLayout> layouts) {
        List<Attribute> columns = new ArrayList<>(layouts.left().scanned);
        columns.addAll(layouts.right().scanned);
        return columns;
    }

    public List<Expression> columns() {
        List<Expression> columns = new ArrayList<>(scanned);
        columns.addAll(computed);
        return columns;
    }

    public List<ColumnType> columnTypes() {
        return ValueEncoding.columnTypes(columns());
    }

    /** The same key, with only the columns that it needs. */
    public SideLayout keysOnly() {
        return keysAnd(List.of());
    }

    /** The same key and its required values, which are those of the band, with only the columns that they need. */
    public SideLayout keysAndBand() {
        return keysAnd(key.required().stream().map(columns()::get).toList());
    }

    /** The same key and scanned columns, without the values of the band. */
    public SideLayout withoutBand() {
        return sameKey(scanned, List.of());
    }

    private SideLayout keysAnd(List<Expression> required) {
        List<Expression> parts = keyParts();
        return sameKey(
                scanned.stream()
                        .filter(column -> isUsedBy(parts, column) || isUsedBy(required, column))
                        .toList(),
                required);
    }

    private List<Expression> keyParts() {
        return key.parts().stream().map(part -> columns().get(part.column())).toList();
    }

    private SideLayout sameKey(List<Attribute> columns, List<Expression> required) {
        return of(
                columns,
                keyParts(),
                key.parts().stream().map(Key.Part::nullsEqual).toList(),
                namedParts,
                required);
    }

    /** A view of the scanned columns that these expressions read. */
    public RowView viewFor(List<? extends Expression> expressions) {
        return RowView.of(scanned, expressions);
    }

    /** Adds the computed columns to scanned batches. For use in one task. */
    public UnaryOperator<Batch> columnComputer(int batchRows) {
        if (computed.isEmpty()) {
            return UnaryOperator.identity();
        }
        Optional<PairLoop> loop = PairLoop.of(computed, new Both<>(scanned, List.of()));
        if (loop.isPresent()) {
            return batch -> batch.plus(loop.get().evaluate(batch).columns());
        }
        RowView view = viewFor(computed);
        UnsafeProjection projection = Expressions.projection(Expressions.bind(computed, scanned));
        RowBatcher batcher = RowBatcher.of(computed, batchRows);
        return batch -> {
            batcher.begin();
            for (int row = 0; row < batch.rows(); row++) {
                batcher.append(projection.apply(view.at(batch, row)));
            }
            return batch.plus(batcher.build().columns());
        };
    }

    /** Adds the computed columns to stored rows. Each is computed when it is read. For use in one task. */
    public StoredRows withComputed(StoredRows source, int batchRows) {
        List<Expression> all = columns();
        List<Integer> places = new ArrayList<>(source.places());
        computed.forEach(any -> places.add(StoredRows.NOT_STORED));
        return source.with(places, (columns, rows) -> {
            List<Integer> read = readBy(columns.stream().map(all::get).toList(), scanned);
            List<Integer> made =
                    columns.stream().filter(column -> column >= scanned.size()).toList();
            List<Integer> both = Stream.concat(read.stream(), made.stream()).toList();
            UnaryOperator<Batch> computer = new SideLayout(
                            read.stream().map(scanned::get).toList(),
                            made.stream().map(all::get).toList(),
                            new Key(List.of()),
                            0)
                    .columnComputer(batchRows);
            return Iterators.map(source.reader().read(read, rows), batch -> {
                TaskKill.throwIfKilled(TaskContext.get());
                Batch placed = computer.apply(batch).placedAt(both);
                return new Batch(
                        batch.rows(), columns.stream().map(placed::column).toList());
            });
        });
    }

    /** Prints the key of a row, for reports. For use in one task. */
    public KeyLabels labels() {
        List<Expression> columns = columns();
        RowView view = new RowView(columns, column -> true);
        return (batch, position) -> {
            InternalRow row = view.at(batch, position);
            String label = key.parts().stream()
                    .limit(namedParts)
                    .map(part -> text(row, part.column(), columns.get(part.column())))
                    .collect(Collectors.joining(", "));
            return label.length() <= MAX_LABEL_CHARS ? label : label.substring(0, MAX_LABEL_CHARS) + "...";
        };
    }

    private static String text(InternalRow row, int ordinal, Expression column) {
        Object stored = row.get(ordinal, column.dataType());
        try {
            Object value = CatalystTypeConverters.convertToScala(stored, column.dataType());
            return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
        } catch (RuntimeException unconvertible) {
            // A label must not fail the join, and java.sql cannot hold the extremes of Spark's dates and timestamps.
            return String.valueOf(stored);
        }
    }

    private static boolean isUsedBy(List<? extends Expression> expressions, Attribute column) {
        return expressions.stream().anyMatch(each -> each.references().contains(column));
    }
}
