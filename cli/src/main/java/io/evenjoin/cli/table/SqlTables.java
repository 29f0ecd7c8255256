package io.evenjoin.cli.table;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import io.evenjoin.storage.definition.ReadOptions;
import io.evenjoin.storage.table.InputFormat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.analysis.LocalTempView$;
import org.apache.spark.sql.catalyst.analysis.PlanWithUnresolvedIdentifier;
import org.apache.spark.sql.catalyst.analysis.SchemaUnsupported$;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.command.CreateViewCommand;
import org.apache.spark.sql.execution.datasources.CreateTempViewUsing;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.csv.CSVFileFormat;
import org.apache.spark.sql.execution.datasources.json.JsonFileFormat;
import scala.Function1;
import scala.Option;
import scala.PartialFunction;
import scala.collection.immutable.List$;
import scala.collection.immutable.Map$;
import scala.runtime.BoxedUnit;

/**
 * The extension of Spark SQL that decides who reads a table of {@code sql} or of a batch's statement.
 *
 * <pre>
 *   parquet.`/clicks`, csv.`/clicks` WITH (header = true)     the reader of join: see {@link SqlPaths}
 *   CREATE TEMPORARY VIEW v USING csv OPTIONS (path '...')    the same
 *   a table of the catalog, a view with a list of columns     Spark, which is made to fail on a malformed record
 * </pre>
 */
public final class SqlTables implements Function1<SparkSessionExtensions, BoxedUnit> {
    /** If Spark prunes a CSV's columns, it does not count a row's fields. If it enforces the schema, it ignores a header. */
    private static final Map<String, String> SPARKS_CHECKS =
            Map.of("mode", "FAILFAST", "columnPruning", "false", "enforceSchema", "false");

    private final SqlPaths paths = new SqlPaths();

    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        // Only the rules for hints run before the one by which Spark reads a path.
        extensions.injectHintResolutionRule(spark -> new EachOperator(node -> withOurReader(spark, node)));
        extensions.injectPostHocResolutionRule(spark -> new EachOperator(SqlTables::withSparksChecks));
        return BoxedUnit.UNIT;
    }

    private LogicalPlan withOurReader(SparkSession spark, LogicalPlan node) {
        if (node instanceof UnresolvedRelation table && !table.isStreaming() && isPath(spark, table)) {
            List<String> name = asJava(table.multipartIdentifier());
            return paths.read(spark, name.get(0), name.get(1), new ReadOptions(table.options()));
        }
        if (node instanceof PlanWithUnresolvedIdentifier computed && !(computed.planBuilder() instanceof Resolving)) {
            Resolving builder = (name, children) ->
                    withOurReader(spark, computed.planBuilder().apply(name, children));
            return computed.copy(computed.identifierExpr(), computed.children(), builder);
        }
        if (node instanceof CreateTempViewUsing view
                && view.userSpecifiedSchema().isEmpty()
                && !view.global()) {
            ReadOptions options = new ReadOptions(asJava(view.options()));
            return options.find("path")
                    .filter(any -> isOurFormat(view.provider()))
                    .map(path -> viewOf(paths.read(spark, view.provider(), path, options), view))
                    .orElse(node);
        }
        return node;
    }

    private static boolean isPath(SparkSession spark, UnresolvedRelation table) {
        List<String> name = asJava(table.multipartIdentifier());
        SessionCatalog catalog = spark.sessionState().catalog();
        return name.size() == 2
                && isOurFormat(name.get(0))
                && spark.sessionState().conf().runSQLonFile()
                && !(name.get(1).matches("\\w+")
                        && catalog.tableExists(new TableIdentifier(name.get(1), Option.apply(name.get(0)))));
    }

    private static boolean isOurFormat(String name) {
        return Stream.of(InputFormat.values()).anyMatch(format -> format.name().equalsIgnoreCase(name));
    }

    private static LogicalPlan viewOf(LogicalPlan table, CreateTempViewUsing view) {
        return new CreateViewCommand(
                view.tableIdent(),
                List$.MODULE$.empty(),
                /* comment= */ Option.empty(),
                /* collation= */ Option.empty(),
                Map$.MODULE$.empty(),
                /* originalText= */ Option.empty(),
                table,
                /* allowExisting= */ false,
                view.replace(),
                LocalTempView$.MODULE$,
                SchemaUnsupported$.MODULE$,
                /* isAnalyzed= */ false,
                List$.MODULE$.empty());
    }

    private static LogicalPlan withSparksChecks(LogicalPlan node) {
        if (!(node instanceof LogicalRelation table
                && table.relation() instanceof HadoopFsRelation files
                && Set.of(CSVFileFormat.class, JsonFileFormat.class)
                        .contains(files.fileFormat().getClass()))) {
            return node;
        }
        ReadOptions given = new ReadOptions(asJava(files.options()));
        String badRecords = given.find("columnNameOfCorruptRecord")
                .orElse(files.sparkSession().sessionState().conf().columnNameOfCorruptRecord());
        boolean takesBadRecords = given.find("mode")
                .map(mode -> !mode.equalsIgnoreCase("FAILFAST"))
                .orElse(List.of(files.dataSchema().names()).contains(badRecords));
        Map<String, String> options = new HashMap<>(SPARKS_CHECKS);
        options.keySet().removeIf(name -> given.find(name).isPresent());
        if (takesBadRecords || options.isEmpty()) {
            return node;
        }
        options.putAll(asJava(files.options()));
        HadoopFsRelation checked = new HadoopFsRelation(
                files.location(),
                files.partitionSchema(),
                files.dataSchema(),
                files.bucketSpec(),
                files.fileFormat(),
                scala.collection.immutable.Map.from(asScala(options)),
                files.sparkSession());
        return table.copy(checked, table.output(), table.catalogTable(), table.isStreaming(), table.stream());
    }

    /** Builds the table of an {@code IDENTIFIER} clause, whose name is known only after this extension's turn. */
    private interface Resolving
            extends scala.Function2<
                    scala.collection.immutable.Seq<String>, scala.collection.immutable.Seq<LogicalPlan>, LogicalPlan> {}

    private static final class EachOperator extends Rule<LogicalPlan> {
        private final UnaryOperator<LogicalPlan> change;

        EachOperator(UnaryOperator<LogicalPlan> change) {
            this.change = change;
        }

        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            return plan.resolveOperatorsUp(PartialFunction.fromFunction(change::apply));
        }
    }
}
