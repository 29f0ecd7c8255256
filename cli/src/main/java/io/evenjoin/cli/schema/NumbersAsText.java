package io.evenjoin.cli.schema;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.ArrayContains;
import org.apache.spark.sql.catalyst.expressions.ArrayMax;
import org.apache.spark.sql.catalyst.expressions.ArrayMin;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionDef;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionId;
import org.apache.spark.sql.catalyst.expressions.CommonExpressionRef;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetArrayStructFields;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Greatest;
import org.apache.spark.sql.catalyst.expressions.HigherOrderFunction;
import org.apache.spark.sql.catalyst.expressions.ImplicitCastInputTypes;
import org.apache.spark.sql.catalyst.expressions.In;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.LambdaFunction;
import org.apache.spark.sql.catalyst.expressions.Least;
import org.apache.spark.sql.catalyst.expressions.Left;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.NamedLambdaVariable;
import org.apache.spark.sql.catalyst.expressions.OuterReference;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.expressions.SortArray;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.Substring;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.Max;
import org.apache.spark.sql.catalyst.expressions.aggregate.MaxMinBy;
import org.apache.spark.sql.catalyst.expressions.aggregate.MaxMinByK;
import org.apache.spark.sql.catalyst.expressions.aggregate.Min;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Expand;
import org.apache.spark.sql.catalyst.plans.logical.Generate;
import org.apache.spark.sql.catalyst.plans.logical.Intersect;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SetOperation;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.Metadata;
import org.apache.spark.sql.types.MetadataBuilder;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * A column that was inferred as text, and has a digit. No rule can tell whether it holds names, numbers or times. A query
 * may copy it and cast it. It may not order it, since as text 10 is less than 9, or leave its conversion to Spark. It may
 * test it for equality, unless it has times, which equal no other spelling of themselves. Times of one form are the
 * exception, as far as their {@link TextMark} shows that to be right.
 */
public final class NumbersAsText {
    private static final String MARK = "evenjoin.inferredText";

    private static final Set<Class<?>> ORDERING = Set.of(
            LessThan.class,
            LessThanOrEqual.class,
            GreaterThan.class,
            GreaterThanOrEqual.class,
            Least.class,
            Greatest.class,
            Min.class,
            Max.class,
            ArrayMin.class,
            ArrayMax.class,
            SortArray.class,
            SortOrder.class);

    private static final Set<Class<?>> EQUATING =
            Set.of(EqualTo.class, EqualNullSafe.class, In.class, ArrayContains.class);

    private static final String WRONG_ORDER = "as text 10 is less than 9";
    /** A constant of these forms is before all times of that year, month or day. */
    private static final Set<String> DATES = Set.of("0000", "0000-00", "0000-00-00");

    /** The functions that can give a time another form. */
    private static final Set<String> RESPELLING = Set.of(
            "concat", "concat_ws", "format_string", "printf", "overlay", "regexp_replace", "replace", "translate");

    private static final Set<String> CUTTING =
            Set.of("substring", "substr", "left", "right", "split", "split_part", "substring_index", "regexp_extract");

    private static final String DECLARABLE = "evenjoin.declarable";

    /** An input's column, with its mark. */
    private record Source(String column, boolean isDeclarable, TextMark mark) {
        static Optional<Source> of(Attribute column) {
            return Optional.of(column.metadata())
                    .filter(stored -> stored.contains(MARK))
                    .map(stored -> new Source(
                            column.name(), stored.contains(DECLARABLE), TextMark.of(stored.getMetadata(MARK))));
        }

        Source or(Source other) {
            return with(mark.or(other.mark));
        }

        Source with(TextMark other) {
            return new Source(column, isDeclarable, other);
        }

        Optional<Source> field(String name) {
            return mark.field(name).map(this::with);
        }

        String remedy() {
            if (!isDeclarable()) {
                return "Give the value its type with CAST, which may be to STRING if it is text.";
            }
            String schema = "'schema=" + QuotingUtils.quoteIfNeeded(column) + " ";
            String example = mark.likelyType().equals(DataTypes.StringType.sql())
                    ? schema + "DECIMAL(18, 2)', or " + schema + "TIMESTAMP' with 'timestampFormat=M/d/yyyy H:mm'"
                    : schema + mark.likelyType() + "'";
            return "Give its type, as in --left-option " + example
                    + ", or STRING if it is text. A placeholder needs nullValue=NA.";
        }
    }

    /** For each column that a query has computed as text from such a one. */
    private final Map<ExprId, Source> sources = new HashMap<>();

    /** The operands that an expression such as BETWEEN uses twice. */
    private final Map<CommonExpressionId, Expression> shared = new HashMap<>();

    private NumbersAsText() {}

    /** A column of a CSV or of JSON. The option {@code schema} can give its type, unless it is nested. */
    public static StructField field(String name, DataType type, Optional<TextMark> mark) {
        MetadataBuilder stored = new MetadataBuilder();
        mark.ifPresent(found -> stored.putMetadata(MARK, found.toMetadata()));
        if (mark.isPresent() && type instanceof StringType) {
            stored.putBoolean(DECLARABLE, true);
        }
        return new StructField(name, type, true, stored.build());
    }

    /** A column whose type no option can give. */
    public static StructField needingCast(String name, DataType type, TextMark mark) {
        return new StructField(
                name,
                type,
                true,
                new MetadataBuilder().putMetadata(MARK, mark.toMetadata()).build());
    }

    /** A result must not store this mark, since Parquet declares its types. */
    public static boolean isOne(StructField field) {
        return field.metadata().contains(MARK);
    }

    /** A column's metadata without what has been inferred of its text. */
    public static Metadata withoutMarks(Metadata column) {
        return column.contains(MARK) || EmptyColumns.isOne(column) ? Metadata.empty() : column;
    }

    /** The type without the marks of its nested fields. */
    public static DataType withoutMarks(DataType type) {
        return type.json().contains(MARK) ? DataType.fromDDL(type.sql()) : type;
    }

    /** @param operators all of one plan and its subqueries: analysed, and not yet optimized */
    static void requireUnorderedIn(List<LogicalPlan> operators) {
        NumbersAsText columns = new NumbersAsText();
        Map<ExprId, Source> known;
        do {
            known = Map.copyOf(columns.sources);
            operators.forEach(operator -> columns.follow(operator, operators));
        } while (!columns.sources.equals(known));
        operators.forEach(operator -> asJava(operator.expressions()).forEach(columns::requireOnlyTextIn));
        operators.forEach(columns::requireOneFormIn);
        operators.forEach(ImplicitCasts::requireNoRoundingIn);
    }

    private void follow(LogicalPlan operator, List<LogicalPlan> all) {
        asJava(operator.expressions()).forEach(this::followAliases);
        if (operator instanceof Union || operator instanceof Intersect) {
            asJava(operator.children()).forEach(branch -> followByPosition(asJava(branch.output()), operator));
        } else if (operator instanceof CTERelationRef use) {
            all.stream()
                    .filter(other -> other instanceof CTERelationDef definition && definition.id() == use.cteId())
                    .forEach(definition -> followByPosition(asJava(definition.output()), use));
        } else if (operator instanceof LogicalRelation table) {
            followByPosition(asJava(table.output()), table);
            asJava(table.output())
                    .forEach(column -> markIn(table, column.name())
                            .ifPresent(mark ->
                                    sources.putIfAbsent(column.exprId(), new Source(column.name(), false, mark))));
        } else if (operator instanceof Expand expand) {
            asJava(expand.projections()).forEach(row -> followByPosition(asJava(row), expand));
        } else if (operator instanceof Generate generate) {
            asJava(generate.generatorOutput()).forEach(column -> note(column, (Expression) generate.generator()));
        }
    }

    /** The columns of a path in SQL have their marks only in the table's own schema. */
    private static Optional<TextMark> markIn(LogicalRelation table, String column) {
        return Stream.of(table.relation().schema().fields())
                .filter(field -> field.name().equals(column) && isOne(field))
                .map(field -> TextMark.of(field.metadata().getMetadata(MARK)))
                .findFirst();
    }

    private void followAliases(Expression expression) {
        if (expression instanceof Alias alias) {
            note(alias, alias.child());
        } else if (expression instanceof CommonExpressionDef operand) {
            shared.put(operand.id(), operand.child());
        } else if (expression instanceof HigherOrderFunction call) {
            asJava(call.functions()).stream()
                    .flatMap(function -> asJava(((LambdaFunction) function).arguments()).stream())
                    .forEach(parameter -> asJava(call.arguments()).forEach(argument -> note(parameter, argument)));
        }
        asJava(expression.children()).forEach(this::followAliases);
    }

    private void followByPosition(List<? extends Expression> from, LogicalPlan to) {
        List<Expression> values = List.copyOf(from);
        List<Attribute> columns = List.copyOf(asJava(to.output()));
        for (int i = 0; i < columns.size(); i++) {
            note(columns.get(i), values.get(i));
        }
    }

    private void note(NamedExpression column, Expression value) {
        sourceOf(value).ifPresent(source -> sources.merge(column.exprId(), source, Source::or));
    }

    /** Text that is computed from such a column, as by {@code trim}, has the same order. */
    private Optional<Source> sourceOf(Expression value) {
        Optional<Source> source;
        if (value instanceof Attribute column) {
            source = Stream.concat(Source.of(column).stream(), Stream.ofNullable(sources.get(column.exprId())))
                    .reduce(Source::or);
        } else if (value instanceof NamedLambdaVariable parameter) {
            source = Optional.ofNullable(sources.get(parameter.exprId()));
        } else {
            source = partsOf(value).stream()
                    .flatMap(part -> sourceOf(part).stream())
                    .flatMap(found -> leftBy(value, found).stream())
                    .reduce(Source::or);
        }
        return source.filter(any -> mayHoldText(value.dataType()));
    }

    private static Optional<Source> leftBy(Expression value, Source operand) {
        if (value instanceof GetStructField field) {
            return operand.field(field.childSchema().names()[field.ordinal()]);
        }
        if (value instanceof GetArrayStructFields fields) {
            return operand.field(fields.field().name());
        }
        if (RESPELLING.contains(value.prettyName())) {
            return Optional.of(operand.with(TextMark.UNKNOWN));
        }
        if (keepsAtMostADate(value)) {
            return Optional.of(operand.with(operand.mark().withoutTime()));
        }
        if (CUTTING.contains(value.prettyName())) {
            return Optional.of(operand.with(operand.mark().cut()));
        }
        boolean isSettled = value instanceof Cast cast && !operand.isDeclarable() && !ImplicitCasts.isOne(cast);
        return isSettled ? Optional.empty() : Optional.of(operand);
    }

    private static boolean keepsAtMostADate(Expression value) {
        return (value instanceof Substring || value instanceof Left)
                && value.children().last() instanceof Literal length
                && length.value() instanceof Integer characters
                && characters <= "0000-00-00".length();
    }

    private static boolean mayHoldText(DataType type) {
        if (type instanceof ArrayType array) {
            return mayHoldText(array.elementType());
        }
        if (type instanceof StructType struct) {
            return Stream.of(struct.fields()).anyMatch(field -> mayHoldText(field.dataType()));
        }
        return type instanceof StringType || type instanceof MapType;
    }

    private List<? extends Expression> partsOf(Expression value) {
        if (value instanceof CommonExpressionRef operand) {
            return Stream.ofNullable(shared.get(operand.id())).toList();
        }
        if (value instanceof ScalarSubquery subquery) {
            return asJava(subquery.plan().output());
        }
        if (value instanceof WindowExpression window) {
            return List.of(window.windowFunction());
        }
        return value instanceof OuterReference outer ? List.of(outer.toAttribute()) : asJava(value.children());
    }

    private void requireOnlyTextIn(Expression expression) {
        List<Expression> operands = asJava(expression.children());
        operands.forEach(operand -> requireOnlyTextIn(
                operand instanceof Cast cast && takesOnlyTheDay(expression, cast) ? cast.child() : operand));
        if (expression instanceof Cast cast
                && !mayHoldText(cast.dataType())
                && !cast.dataType().equals(DataTypes.BinaryType) // A hash takes the text's own bytes.
                && sourceOf(cast.child())
                        .filter(source -> !source.mark()
                                .exactTypes()
                                .contains(cast.dataType().sql()))
                        .isPresent()
                && ImplicitCasts.isOne(cast)) {
            requireUnmarked(cast.child(), "as " + cast.dataType().sql() + " different ones may become equal");
        } else if (expression instanceof MaxMinBy || expression instanceof MaxMinByK) {
            requireOrderable(operands.subList(1, 2));
        } else if (ORDERING.contains(expression.getClass())) {
            requireOrderable(operands);
        }
        if (expression instanceof GreaterThan || expression instanceof LessThanOrEqual) {
            requireNoMidnightAfter(operands.get(0), operands.get(1));
        } else if (expression instanceof LessThan || expression instanceof GreaterThanOrEqual) {
            requireNoMidnightAfter(operands.get(1), operands.get(0));
        } else if (EQUATING.contains(expression.getClass())) {
            requireOneForm(operands);
        } else if (expression instanceof InSubquery among) {
            requireOneFormInEach(asJava(among.values()), asJava(among.query().childOutputs()));
        }
        ImplicitCasts.requireNoRoundingIn(expression);
    }

    /** An intersection and a difference test their columns for equality. */
    private void requireOneFormIn(LogicalPlan operator) {
        if (operator instanceof SetOperation sides) {
            requireOneFormInEach(
                    asJava(sides.left().output()), asJava(sides.right().output()));
        }
    }

    private void requireOneFormInEach(List<? extends Expression> values, List<? extends Expression> others) {
        for (int i = 0; i < values.size(); i++) {
            requireOneForm(List.of(values.get(i), others.get(i)));
        }
    }

    /** Throws if text with times is tested for equality with text whose times may have another form. */
    private void requireOneForm(List<Expression> operands) {
        for (Expression time : operands) {
            Set<String> forms =
                    sourceOf(time).map(source -> source.mark().timeForms()).orElse(Set.of());
            if (!forms.isEmpty()
                    && operands.stream().anyMatch(other -> !other.equals(time) && mayHaveAnotherForm(other, forms))) {
                requireUnmarked(time, "as text a time equals no other spelling of itself, nor a midnight its date");
            }
        }
    }

    private boolean mayHaveAnotherForm(Expression value, Set<String> forms) {
        if (value instanceof CommonExpressionRef) {
            return partsOf(value).stream().anyMatch(part -> mayHaveAnotherForm(part, forms));
        }
        Optional<Set<String>> own = sourceOf(value)
                .map(source -> source.mark().timeForms())
                .or(() -> Constants.valueOf(value)
                        .map(Object::toString)
                        .map(text -> TextMark.looksLikeATime(text) ? Set.of(TextMark.spellingOf(text)) : Set.of()));
        boolean hasOnlyNulls =
                value.foldable() || (value instanceof Attribute column && EmptyColumns.isOne(column.metadata()));
        return own.map(found -> !found.isEmpty() && !(found.size() == 1 && found.equals(forms)))
                .orElse(!hasOnlyNulls);
    }

    /** A function such as {@code year} needs only the day, and takes it as it is written. A comparison would lose the time. */
    private boolean takesOnlyTheDay(Expression function, Cast operand) {
        return function instanceof ImplicitCastInputTypes
                && operand.dataType().equals(DataTypes.DateType)
                && sourceOf(operand.child())
                        .filter(source -> source.mark().exactTypes().contains("TIMESTAMP"))
                        .isPresent();
    }

    private void requireOrderable(List<Expression> operands) {
        boolean haveOneSpelling = operands.stream()
                .flatMap(operand -> sourceOf(operand).stream())
                .reduce(Source::or)
                .flatMap(source -> source.mark().spelling())
                .filter(spelling -> operands.stream()
                        .filter(operand -> mayHoldText(operand.dataType())
                                && sourceOf(operand).isEmpty())
                        .allMatch(operand -> isConstantIn(spelling, operand)))
                .isPresent();
        if (!haveOneSpelling) {
            operands.forEach(operand -> requireUnmarked(operand, WRONG_ORDER));
        }
    }

    /** As text a date is less than its midnight. That changes whether a time is after it, but not whether it is before. */
    private void requireNoMidnightAfter(Expression time, Expression bound) {
        if (sourceOf(time).filter(source -> source.mark().hasMidnight()).isPresent()
                && isConstantIn("0000-00-00", bound)) {
            requireUnmarked(time, "as text a day's midnight comes after its date");
        }
    }

    private boolean isConstantIn(String spelling, Expression operand) {
        if (operand instanceof CommonExpressionRef) {
            return partsOf(operand).stream().anyMatch(part -> isConstantIn(spelling, part));
        }
        return Constants.valueOf(operand)
                .map(value -> TextMark.spellingOf(value.toString()))
                .filter(form -> form.equals(spelling) || (DATES.contains(form) && spelling.contains("-")))
                .isPresent();
    }

    private void requireUnmarked(Expression operand, String danger) {
        sourceOf(operand).ifPresent(source -> {
            throw new EvenJoinException(
                    ErrorCode.UNREADABLE_COLUMN,
                    "The column '%s' looks like numbers or dates, but was read as text, and %s."
                            .formatted(source.column(), danger),
                    source.remedy());
        });
    }
}
