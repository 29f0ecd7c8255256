package io.evenjoin.spark.operator;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.progress.FinishedWork;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.core.spec.Tuning;
import io.evenjoin.spark.execution.JoinRun;
import io.evenjoin.spark.execution.output.BatchProducer;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.execution.output.ResultShape;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.nested.LeafColumns;
import io.evenjoin.spark.projection.ProjectionPlan;
import io.evenjoin.spark.rows.Expressions;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.SessionScope;
import io.evenjoin.storage.parquet.ParquetSizeEstimator;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.ProjectExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import scala.Option;

/**
 * A DataFrame's join on our operator, for a caller that consumes output batches rather than rows.
 */
public final class PlannedJoin implements BatchProducer {
    private final StructType schema;
    private final ProjectedJoin join;
    private final ProjectionPlan projection;
    private final Packing packing;
    private final boolean hasIndicator;
    private final Option<LeafJoin> inLeaves;

    private PlannedJoin(
            StructType schema, ProjectedJoin join, boolean hasIndicator, Packing packing, Option<LeafJoin> inLeaves) {
        this.schema = schema;
        this.join = join;
        this.hasIndicator = hasIndicator;
        this.inLeaves = inLeaves;
        this.projection = join.projection(hasIndicator, inLeaves);
        this.packing = packing;
    }

    /** Plans a join with an equality between its sides, perhaps under projections. */
    public static PlannedJoin of(Dataset<Row> joined) {
        return of(joined.schema(), ForcedJoin.of(joined.queryExecution()));
    }

    /** Wraps a join that is already planned. {@code schema} has a field for each of its columns. */
    public static PlannedJoin of(StructType schema, ProjectedJoin join) {
        return new PlannedJoin(schema, join, /* hasIndicator= */ false, Packing.NONE, Option.empty());
    }

    /** The same join with pandas' indicator as its last column. */
    public PlannedJoin withIndicator(String name) {
        return new PlannedJoin(
                schema.add(name, DataTypes.StringType), join, /* hasIndicator= */ true, packing, inLeaves);
    }

    /** The same join with a packed result: a large product is emitted as its two sides. It must compute no column. */
    public PlannedJoin packed() {
        long minPairs =
                Math.max(0, Setting.MIN_PACKED_PAIRS.number(join.operator().conf()));
        return new PlannedJoin(schema, join, hasIndicator, new Packing(minPairs), inLeaves);
    }

    /**
     * The same join for one run into our Parquet writer, with nested columns as their leaves wherever that is possible.
     * It may read the footers.
     */
    public PlannedJoin inLeaves() {
        return inLeaves(List.of());
    }

    /** The same for sinks that evaluate these expressions, in terms of {@link #leaves}. */
    public PlannedJoin inLeaves(List<Expression> evaluatedBySinks) {
        // A query has no leaves, and with them the rows would come in another order.
        return join.dependsOnPositions() ? this : with(join.inLeaves(Expressions.seq(evaluatedBySinks)));
    }

    /** The same join's shape and projection, for the rows of a shared join that has these of its columns as leaves. */
    public PlannedJoin givenInLeaves(List<Attribute> columns) {
        return with(
                columns.isEmpty()
                        ? Option.empty()
                        : Option.apply(LeafJoin.shared(join.operator(), Expressions.seq(columns))));
    }

    private PlannedJoin with(Option<LeafJoin> planned) {
        return planned.isEmpty() ? this : new PlannedJoin(schema, join, hasIndicator, packing, planned);
    }

    public LeafColumns leaves() {
        return inLeaves.isEmpty() ? LeafColumns.Empty() : inLeaves.get().leaves();
    }

    /** The columns of the sides' batches, before any projection. */
    public Both<SideLayout> layouts() {
        return (inLeaves.isEmpty() ? join.operator().operands() : inLeaves.get().operands()).layouts();
    }

    public boolean isPacked() {
        return packing.exists();
    }

    public ProjectedJoin projected() {
        return join;
    }

    /** The sizes that it would work in, on the cluster as it is now. */
    public Tuning tuning() {
        try (JoinRun run = newRun(JoinProgress.NONE)) {
            return run.spec().tuning();
        }
    }

    public StructType schema() {
        return schema;
    }

    /** Where each field of the schema is in the batches that a sink gets. */
    public List<ResultColumn> columns() {
        return projection.columns();
    }

    @Override
    public ResultShape shape() {
        return new ResultShape(
                schema,
                columns(),
                projection.attributes(),
                isPacked(),
                inLeaves.isEmpty() ? List.of() : inLeaves.get().firstLeaves());
    }

    public ProjectionPlan projection() {
        return projection;
    }

    /**
     * Forecasts the result's size, by counting the frequent keys and joining a sample of the rows.
     */
    public SizeForecast predict(JoinProgress progress) {
        return inSession(() -> {
            try (JoinRun run = newRun(progress)) {
                Profile profile = run.profile();
                return run.predict(profile, sizeEstimator()).with(run.predictDisks(profile));
            }
        });
    }

    /** Runs work whose Spark jobs need the settings of this join's session. */
    public <T> T inSession(Supplier<T> work) {
        return SessionScope.run(join.operator().session(), work::get);
    }

    /** Estimates the size of tiles as Parquet. */
    public TileSizeEstimator sizeEstimator() {
        return sizeEstimator(field -> true);
    }

    /** The same for some of the fields. Computed ones count for nothing: a sample is joined, but not projected. */
    public TileSizeEstimator sizeEstimator(IntPredicate isStored) {
        Both<SideLayout> layouts = layouts();
        return new ParquetSizeEstimator(shape().layout(isStored.and(field -> {
            ResultColumn column = columns().get(field);
            return column.index() < layouts.on(column.side()).scanned().size();
        })));
    }

    public JoinRun newRun(JoinProgress progress) {
        return newRun(progress, Optional.empty());
    }

    public JoinRun newRun(JoinProgress progress, Optional<FinishedWork> earlier) {
        long seed = earlier.map(FinishedWork::seed).orElse(0L);
        return join.operator().newRun(packing, progress, join.dependsOnPositions(), inLeaves, seed);
    }

    /**
     * All that two runs must have in common, besides their sides, if one is to finish the other's work. It is empty if
     * none can: the ids of packed products, for example, are unique only within an application.
     */
    @Override
    public Optional<List<Object>> resumableParts() {
        if (isPacked() || join.dependsOnPositions() || join.operator().countsPairErrors()) {
            return Optional.empty();
        }
        List<Object> parts =
                new ArrayList<>(List.of(schema, hasIndicator, join.plan().output(), expressionsIn(join.plan())));
        for (Side side : Side.values()) {
            parts.add(Expressions.seq(layouts().on(side).columns()));
            parts.add(layouts().on(side).key().toString());
        }
        return Optional.of(parts);
    }

    @Override
    public <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress) {
        try (JoinRun run = newRun(progress)) {
            return run.join(run.profile(), projection, sinks, Optional.empty());
        }
    }

    /**
     * Runs with the given profile instead of sampling. A wrong profile, or one of another seed,
     * changes no result.
     */
    public <R extends Serializable> JoinOutcome<R> run(Profile profile, SinkFactory<R> sinks, JoinProgress progress) {
        try (JoinRun run = newRun(progress)) {
            return run.join(profile, projection, sinks, Optional.empty());
        }
    }

    public Profile profile() {
        try (JoinRun run = newRun(JoinProgress.NONE)) {
            return run.profile();
        }
    }

    /** The logical plan has the rest, but that of the command line lacks what stands over its join. */
    private Object expressionsIn(SparkPlan node) {
        if (node.equals(join.operator())) {
            return join.operator().condition();
        }
        List<Object> parts = new ArrayList<>();
        if (node instanceof ProjectExec || node instanceof FilterExec) {
            parts.addAll(List.of(node.nodeName(), node.expressions()));
        }
        Expressions.list(node.children()).forEach(child -> parts.add(expressionsIn(child)));
        return Expressions.seq(parts);
    }
}
