package io.evenjoin.spark.sql;

import io.evenjoin.spark.rows.Expressions;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.plans.physical.Partitioning;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ApplyColumnarRulesAndInsertTransitions;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.ColumnarToRowExec;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.ProjectExec;
import org.apache.spark.sql.execution.RowToColumnarExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.aggregate.HashAggregateExec;
import org.apache.spark.sql.execution.columnar.InMemoryTableScanExec;
import org.apache.spark.sql.execution.exchange.ShuffleExchangeExec;
import org.apache.spark.sql.execution.joins.BroadcastHashJoinExec;
import scala.collection.immutable.IndexedSeq;
import scala.collection.immutable.Seq;

/**
 * Acts as Gluten's columnar rule does. Before Spark adds its transitions between rows and columns, it puts a marker above
 * the root. Afterwards it removes the marker and all transitions, replaces the operators that it knows, and adds transitions again.
 */
final class OffloadingRule extends ColumnarRule {
    private static final List<Class<?>> KNOWN = List.of(
            FileSourceScanExec.class,
            FilterExec.class,
            ProjectExec.class,
            BroadcastHashJoinExec.class,
            HashAggregateExec.class,
            InMemoryTableScanExec.class,
            ShuffleExchangeExec.class);

    @Override
    public Rule<SparkPlan> preColumnarTransitions() {
        return rule(plan -> new OffloadedExec(new ProjectExec(Expressions.seq(List.of()), plan)));
    }

    @Override
    public Rule<SparkPlan> postColumnarTransitions() {
        return rule(marker -> new ApplyColumnarRulesAndInsertTransitions(Expressions.seq(List.of()), false)
                .apply(offload(marker.children().head())));
    }

    private static SparkPlan offload(SparkPlan plan) {
        if (plan instanceof ColumnarToRowExec || plan instanceof RowToColumnarExec) {
            return offload(plan.children().head());
        }
        SparkPlan node = plan.mapChildren(OffloadingRule::offload);
        if (!KNOWN.contains(node.getClass())) {
            return node;
        }
        SparkPlan offloaded =
                node instanceof ShuffleExchangeExec shuffle ? OffloadedExchange.of(shuffle) : new OffloadedExec(node);
        offloaded.copyTagsFrom(node);
        return offloaded;
    }

    private static Rule<SparkPlan> rule(UnaryOperator<SparkPlan> change) {
        return new Rule<>() {
            @Override
            public SparkPlan apply(SparkPlan plan) {
                return change.apply(plan);
            }
        };
    }

    /** Has the children and the rows of the original, but not its class. */
    public static final class OffloadedExec extends SparkPlan {
        private static final long serialVersionUID = 1;

        private final SparkPlan original;

        public OffloadedExec(SparkPlan original) {
            this.original = original;
        }

        @Override
        public RDD<InternalRow> doExecute() {
            return (original.supportsColumnar() ? new ColumnarToRowExec(original) : original).execute();
        }

        @Override
        public Seq<Attribute> output() {
            return original.output().toList();
        }

        @Override
        public Partitioning outputPartitioning() {
            return original.outputPartitioning();
        }

        @Override
        public Seq<SortOrder> outputOrdering() {
            return original.outputOrdering().toList();
        }

        @Override
        public Seq<SparkPlan> children() {
            return original.children().toList();
        }

        /** For Scala 2.13. */
        @SuppressWarnings("MissingOverride")
        public SparkPlan withNewChildrenInternal(IndexedSeq<SparkPlan> children) {
            return new OffloadedExec(original.withNewChildren(children));
        }

        /** For Scala 2.12. */
        @SuppressWarnings("MissingOverride")
        public SparkPlan withNewChildrenInternal(scala.collection.IndexedSeq<SparkPlan> children) {
            return withNewChildrenInternal(children.toIndexedSeq());
        }

        @Override
        public SparkPlan doCanonicalize() {
            return original.canonicalized();
        }

        @Override
        public Object productElement(int index) {
            return original;
        }

        @Override
        public int productArity() {
            return 1;
        }

        @Override
        public boolean canEqual(Object other) {
            return other instanceof OffloadedExec;
        }
    }
}
