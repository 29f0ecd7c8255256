package io.evenjoin.cluster.shim;

import io.evenjoin.cluster.layout.PollTimer;
import java.time.Duration;
import java.util.List;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkContext$;
import org.apache.spark.SparkEnv;
import org.apache.spark.rdd.RDDOperationScope;
import org.apache.spark.sql.ExperimentalMethods;
import org.apache.spark.sql.catalyst.analysis.SimpleAnalyzer$;
import org.apache.spark.sql.catalyst.analysis.UnresolvedStar;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.parser.SqlBaseLexer;
import org.apache.spark.sql.catalyst.parser.SqlBaseParser;
import org.apache.spark.sql.catalyst.plans.FullOuter$;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.JoinHint;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.connector.catalog.CatalogManager;
import org.apache.spark.sql.execution.SparkOptimizer;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.codehaus.commons.compiler.CompileException;
import org.codehaus.janino.ClassBodyEvaluator;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Warms up the parts of Spark that are slow on first use, while the context is still starting. It calls Spark's
 * private API, because the public one would wait for the context.
 */
public final class FirstUses {
    /** Spark's stop waits 30 s or more for dead machines. */
    private static final Duration STOP_TIMEOUT = Duration.ofMinutes(2);

    private FirstUses() {}

    /**
     * Like {@code getOrCreate}, but without holding the lock for which SQL's settings would wait. It waits for a context
     * that another thread is still stopping, whose last steps would undo the new one's first.
     */
    public static SparkContext context(SparkConf conf) {
        if (SparkContext$.MODULE$.getActive().exists(active -> !active.isStopped())) {
            return SparkContext.getOrCreate(conf);
        }
        PollTimer timer = new PollTimer(STOP_TIMEOUT);
        while (SparkEnv.get() != null && !timer.isExpired()) {
            timer.pause();
        }
        // A context that was stopped during its own start has made itself the active one afterwards.
        SparkContext$.MODULE$.clearActiveContext();
        return new SparkContext(conf);
    }

    /** Analyses and optimises a join of empty tables. */
    public static Object planJoin() {
        StructType columns = new StructType().add("key", DataTypes.StringType);
        LogicalPlan left = LocalRelation$.MODULE$.apply(columns);
        LogicalPlan right = LocalRelation$.MODULE$.apply(columns);
        Expression on = new EqualTo(left.output().head(), right.output().head());
        LogicalPlan join = new Join(left, right, FullOuter$.MODULE$, Option.apply(on), JoinHint.NONE());
        LogicalPlan query = SimpleAnalyzer$.MODULE$.execute(new Project(
                CollectionConverters.asScala(List.<NamedExpression>of(new UnresolvedStar(Option.empty())))
                        .toList(),
                join));
        SimpleAnalyzer$.MODULE$.checkAnalysis(query);
        CatalogManager catalogs = SimpleAnalyzer$.MODULE$.catalogManager();
        return new SparkOptimizer(catalogs, catalogs.v1SessionCatalog(), new ExperimentalMethods()).execute(query);
    }

    /** Compiles a class as Spark compiles its generated code. It uses none of Spark's own classes. */
    public static Object compileClass() throws CompileException {
        ClassBodyEvaluator compiler = new ClassBodyEvaluator();
        compiler.cook("""
                public Object generate(Object[] references) { return new Loop(references); }
                class Loop {
                    private final Object[] references;
                    Loop(Object[] references) { this.references = references; }
                    public int run(long[] values, boolean[] nulls, int count) {
                        for (int row = 0; row < count; row++) {
                            boolean isNull = nulls != null && nulls[row];
                            try {
                                values[row] = isNull ? -1L : Math.addExact(values[row], (long) count);
                            } catch (ArithmeticException overflow) {
                                if (!isNull) { return ((String) references[0]).length(); }
                            }
                        }
                        return count;
                    }
                }""");
        return compiler.getClazz();
    }

    /** Loads SQL's grammar, and has the parser learn its way through a usual condition. It builds no expression. */
    public static Object parseCondition() {
        SqlBaseLexer lexer =
                new SqlBaseLexer(CharStreams.fromString("LEFT.A BETWEEN RIGHT.B AND RIGHT.B + INTERVAL 1 DAY"));
        SqlBaseParser parser = new SqlBaseParser(new CommonTokenStream(lexer));
        parser.removeErrorListeners();
        parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
        return parser.singleExpression();
    }

    /** Writes and reads the JSON with which every RDD is labelled. */
    public static Object labelRdd() {
        return RDDOperationScope.fromJson(new RDDOperationScope("first", Option.empty(), "0").toJson());
    }
}
