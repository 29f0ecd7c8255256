package io.evenjoin.spark.rows;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.result.RowPairs;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.objects.StaticInvoke;
import org.apache.spark.sql.catalyst.optimizer.ReplaceExpressions;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Option;

/** The generated loop against Spark's interpreter, on all pairs of some awkward rows and on padding. */
class PairLoopTest {
    private static final String ROWS = """
            SELECT * FROM VALUES
              (true, -128Y, -3S, -2147483648, -9L, -0F, double('NaN'), -1.25BD, DATE'1500-01-01', TIMESTAMP'1969-12-31 23:59:59', 'a'),
              (false, 127Y, 7S, 5, 9007199254740993L, -1.5F, -0D, 99.99BD, DATE'2027-01-05', TIMESTAMP'2027-01-05 10:00:00', ''),
              (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL) AS t(b, y, s, i, n, f, d, m, day, ts, text)""";

    private static SparkSession spark;
    private static Both<Dataset<Row>> tables;
    private static Both<List<Attribute>> sides;

    @BeforeAll
    static void start() {
        spark = SparkSession.builder()
                .master("local[1]")
                .config("spark.log.level", "OFF")
                .getOrCreate();
        tables = new Both<>(spark.sql(ROWS).as("l"), spark.sql(ROWS).as("r"));
        sides = tables.map(
                table -> Expressions.list(table.queryExecution().analyzed().output()));
    }

    @AfterAll
    static void stop() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "l.b AND NOT r.b",
                "least(l.y, r.y)",
                "coalesce(l.s, r.s)",
                "greatest(l.i, r.i, -1)",
                "l.n - r.i",
                "l.f * r.f",
                "l.d + r.m",
                "l.m * r.m > 1",
                "l.day <=> r.day",
                "l.ts - r.ts",
                "IF(l.b, l.day, date_add(r.day, 1))",
                "hour(l.ts) + length(string(r.n))",
                "CASE WHEN l.i IN (1, 5) THEN r.f WHEN r.b THEN 2F END"
            })
    void givesSparksValues(String sql) {
        Expression expression = parsed(sql);
        assertGivesSparksValues(
                expression, PairLoop.of(List.of(expression), sides).orElseThrow());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "l.text = r.text",
                "string(l.n + r.n)",
                "l.m + r.m",
                "l.m * 1.1",
                "l.m * r.m - 0.005 + r.s",
                "(l.m - r.y) * -9999999999.9",
                "coalesce(l.m, r.m, 1.5) - try_cast(r.f AS DECIMAL(9, 4))",
                "round(l.m, 1) + abs(r.m) * l.s",
                "try_cast(r.m AS DECIMAL(3, 2))",
                "IF(l.b, r.text, l.text)",
                "concat(l.text, '-', upper(r.text))",
                "coalesce(r.text, NULL, 'none')",
                "concat_ws(l.text, 'a', r.text)",
                "length(l.text) + r.y"
            })
    void givesSparksTextsAndDecimals(String sql) {
        Expression expression = parsed(sql);
        assertGivesSparksValues(
                expression, PairLoop.withText(List.of(expression), sides).orElseThrow());
    }

    /** Spark calls a catalog's function, such as Iceberg's bucket, without looking at its arguments' null flags. */
    @ParameterizedTest
    @ValueSource(strings = {"r.text", "r.m"})
    void aFunctionGetsJavasNull(String column) throws ReflectiveOperationException {
        Object[] fields = {
            Objects.class,
            DataTypes.BooleanType,
            "isNull",
            Expressions.seq(List.of(parsed(column))),
            Expressions.seq(List.of()),
            /* propagateNull = */ false,
            /* returnNullable = */ false,
            /* isDeterministic = */ true,
            Option.empty()
        };
        // Spark 3.5 lacks the last field.
        Constructor<?> call = StaticInvoke.class.getConstructors()[0];
        Expression isNull = (Expression) call.newInstance(Arrays.copyOf(fields, call.getParameterCount()));

        assertGivesSparksValues(
                isNull, PairLoop.withText(List.of(isNull), sides).orElseThrow());
    }

    /** Sums that overflow must throw as Spark's do. Los Angeles changed its clocks at the last of the ordinary times. */
    @ParameterizedTest
    @ValueSource(strings = {"UTC", "+05:30", "-18:00", "Etc/GMT+7", "America/Los_Angeles"})
    void computesWithTimesAsSparkDoes(String zone) {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.session.timeZone", zone);
        Dataset<Row> table = session.sql(
                "SELECT * FROM VALUES (TIMESTAMP '2027', TIMESTAMP_NTZ '2027', TIMESTAMP_NTZ '2027', INTERVAL '1 2:3:4' DAY TO SECOND) AS t(ts, a, b, i)");
        List<Attribute> columns =
                Expressions.list(table.queryExecution().analyzed().output());
        long near = Long.MAX_VALUE / 4;
        List<Long> values = Arrays.asList(
                null, 0L, -1L, 1_793_523_600_000_000L, near - 1, near, 1 - near, Long.MAX_VALUE, Long.MIN_VALUE);
        for (String sql : List.of(
                "ts + i",
                "a + i",
                "ts - INTERVAL 2 DAYS",
                "a - b",
                "ts - a",
                "ts - TIMESTAMP '2027-01-05'",
                "bigint(timestamp(a))",
                "hour(ts)",
                "hour(a)",
                "date(ts)",
                "to_date(a)",
                "CAST(ts AS TIMESTAMP_NTZ)")) {
            Expression expression = parsed(table, sql);
            PairLoop loop = PairLoop.of(List.of(expression), new Both<>(columns, List.of()))
                    .orElseThrow();
            RowView view = new RowView(List.of(expression), column -> true);
            for (Long first : values) {
                for (Long second : values) {
                    InternalRow row = new GenericInternalRow(new Object[] {first, first, second, second});
                    Batch batch = RowBatcher.of(columns, 1).take(List.of(row).iterator(), 1);
                    assertThat(outcome(() -> view.at(loop.evaluate(batch), 0).get(0, expression.dataType())))
                            .as("%s of %d and %d", sql, first, second)
                            .isEqualTo(outcome(
                                    () -> Expressions.bind(expression, columns).eval(row)));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void overflowsAsSparkDoes(boolean ansi) {
        Dataset<Row> table = integers(ansi);
        List<Attribute> columns =
                Expressions.list(table.queryExecution().analyzed().output());
        List<Long> values = Arrays.asList(null, 0L, -1L, 3L, (1L << 31) - 1, -1L << 31, Long.MAX_VALUE, Long.MIN_VALUE);
        for (String sql : List.of(
                "a + b", "a - b", "a * b", "i + j", "i - j", "i * j", "(i + 1) * a - -2", "try_add(a + 1, b)")) {
            Expression expression = parsed(table, sql);
            PairLoop loop = PairLoop.of(List.of(expression), new Both<>(columns, List.of()))
                    .orElseThrow();
            RowView view = new RowView(List.of(expression), column -> true);
            for (Long a : values) {
                for (Long b : values) {
                    InternalRow row = new GenericInternalRow(
                            new Object[] {a, b, a == null ? null : a.intValue(), b == null ? null : b.intValue()});
                    Batch batch = RowBatcher.of(columns, 1).take(List.of(row).iterator(), 1);
                    assertThat(outcome(() -> view.at(loop.evaluate(batch), 0).get(0, expression.dataType())))
                            .as("%s of %d and %d", sql, a, b)
                            .isEqualTo(outcome(
                                    () -> Expressions.bind(expression, columns).eval(row)));
                }
            }
        }
    }

    @Test
    void allocatesNothingForACheckedSum() {
        Dataset<Row> table = integers(true);
        List<Attribute> columns =
                Expressions.list(table.queryExecution().analyzed().output());
        PairLoop loop = PairLoop.of(List.of(parsed(table, "a + b * (i - j)")), new Both<>(columns, List.of()))
                .orElseThrow();
        int rows = 20_000;
        InternalRow row = new GenericInternalRow(new Object[] {1000L, 2000L, 3000, 4000});
        Batch batch =
                RowBatcher.of(columns, rows).take(Collections.nCopies(rows, row).iterator(), rows);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        loop.evaluate(batch);

        long before = threads.getCurrentThreadAllocatedBytes();
        Batch sums = loop.evaluate(batch);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(rows);
        assertThat(sums.rows()).isEqualTo(rows);
    }

    private static Dataset<Row> integers(boolean ansi) {
        SparkSession session = spark.newSession();
        session.conf().set("spark.sql.ansi.enabled", ansi);
        return session.sql("SELECT * FROM VALUES (1L, 1L, 1, 1), (NULL, NULL, NULL, NULL) AS t(a, b, i, j)");
    }

    private static String outcome(Supplier<Object> value) {
        try {
            return Objects.toString(value.get());
        } catch (RuntimeException error) {
            return error.getClass().getName();
        }
    }

    private static void assertGivesSparksValues(Expression expression, PairLoop loop) {
        Expression bound = Expressions.bind(
                expression, SideLayout.sideBySide(sides.map(side -> new SideLayout(side, List.of(), null, 0))));
        InternalRow[] rows = tables.left().queryExecution().executedPlan().executeCollect();
        Batch batch = RowBatcher.of(sides.left(), 3).take(List.of(rows).iterator(), 3);
        int[] left = IntStream.range(0, 9).map(pair -> pair / 3).toArray();
        int[] right = IntStream.range(0, 9).map(pair -> pair % 3).toArray();
        int[] padding = IntStream.range(0, 9).map(pair -> RowPairs.PADDING).toArray();
        RowView view = new RowView(List.of(expression), column -> true);

        for (int[] partners : List.of(right, padding)) {
            Batch values = loop.evaluate(new RowPairs(batch, left, batch, partners, 9));
            for (int pair = 0; pair < 9; pair++) {
                Object expected = bound.eval(new JoinedRow(rows[left[pair]], rows[Math.floorMod(partners[pair], 3)]));
                assertThat(Objects.toString(view.at(values, pair).get(0, expression.dataType())))
                        .isEqualTo(Objects.toString(expected));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "upper(l.text) = r.text",
                "string(l.n + r.n)",
                "l.m + r.m",
                "l.d + rand()",
                "reflect('java.lang.Math', 'abs', l.i) = '5'"
            })
    void leavesOtherExpressionsToRows(String sql) {
        assertThat(PairLoop.of(List.of(parsed(sql)), sides)).isEmpty();
    }

    private static Expression parsed(String sql) {
        return parsed(tables.left().crossJoin(tables.right()), sql);
    }

    private static Expression parsed(Dataset<Row> table, String sql) {
        Dataset<Row> query = table.sparkSession().withActive(() -> table.selectExpr(sql + " AS value"));
        return ((Alias) ReplaceExpressions.apply(query.queryExecution().analyzed())
                        .expressions()
                        .head())
                .child();
    }
}
