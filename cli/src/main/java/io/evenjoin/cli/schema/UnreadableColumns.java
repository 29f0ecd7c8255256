package io.evenjoin.cli.schema;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.command.DataWritingCommand;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StructField;

/** A column that cannot be read stays in its table, with the error in its metadata. Only a query that reads it fails. */
public final class UnreadableColumns {
    private static final String ERROR = "evenjoin.unreadable";

    private UnreadableColumns() {}

    /** @param type stands in for the column's while a query is analysed */
    public static StructField field(String name, DataType type, String problem, String remedy) {
        return new StructField(
                name,
                type,
                true,
                new MetadataBuilder()
                        .putStringArray(ERROR, new String[] {problem, remedy})
                        .build());
    }

    public static StructField unknownToSpark(String name, Path file, String reason) {
        return field(
                name,
                DataTypes.StringType,
                "Spark cannot read the column '%s' of %s: %s".formatted(name, file, reason),
                "Leave the column out, as with --select, or rewrite it as a type that Spark reads.");
    }

    public static boolean isOne(StructField field) {
        return field.metadata().contains(ERROR);
    }

    public static void requireReadable(Metadata column) {
        if (column.contains(ERROR)) {
            String[] error = column.getStringArray(ERROR);
            throw new EvenJoinException(ErrorCode.UNREADABLE_COLUMN, error[0], error[1]);
        }
    }

    /** The query, unless it still reads such a column once Spark has pruned those that it does not need. */
    public static Dataset<Row> checked(Dataset<Row> query) {
        requireSound(query.queryExecution());
        return query;
    }

    /** The same for a statement's write. One that reads no inferred text and no such column is left as Spark has it. */
    public static void checkWrite(QueryExecution write) {
        if (mayRead(write.analyzed(), column -> isOne(column) || NumbersAsText.isOne(column))) {
            requireSound(write);
        }
    }

    private static void requireSound(QueryExecution query) {
        requireNoNumbersOrderedAsText(query.analyzed());
        if (mayRead(query.analyzed(), UnreadableColumns::isOne)) {
            LogicalPlan pruned = query.optimizedPlan();
            LogicalPlan rows = pruned instanceof DataWritingCommand write ? write.query() : pruned;
            asJava(rows.output()).forEach(column -> requireReadable(column.metadata()));
            requireNoneReferredTo(pruned);
        }
    }

    private static boolean mayRead(LogicalPlan plan, Predicate<StructField> isWanted) {
        return operators(plan)
                .map(operator -> operator instanceof LogicalRelation table
                        ? table.relation().schema()
                        : operator.schema())
                .flatMap(columns -> Stream.of(columns.fields()))
                .anyMatch(isWanted);
    }

    /** Fails if an operator of the plan or of its subqueries refers to such a column, or orders {@link NumbersAsText}. */
    public static void requireNoneIn(LogicalPlan analyzed) {
        requireNoNumbersOrderedAsText(analyzed);
        requireNoneReferredTo(analyzed);
    }

    private static void requireNoNumbersOrderedAsText(LogicalPlan analyzed) {
        NumbersAsText.requireUnorderedIn(operators(analyzed).toList());
    }

    private static void requireNoneReferredTo(LogicalPlan plan) {
        operators(plan)
                .filter(operator -> operator.children().nonEmpty())
                .flatMap(operator -> asJava(operator.references().toSeq()).stream())
                .forEach(column -> requireReadable(column.metadata()));
    }

    private static Stream<LogicalPlan> operators(LogicalPlan plan) {
        return Stream.concat(
                Stream.of(plan),
                Stream.concat(asJava(plan.children()).stream(), asJava(plan.subqueries()).stream())
                        .flatMap(UnreadableColumns::operators));
    }
}
