package io.evenjoin.spark.operator;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.core.spec.Packing;
import io.evenjoin.spark.execution.JoinOutcome;
import io.evenjoin.spark.execution.JoinRun;
import io.evenjoin.spark.execution.SinkFactory;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.storage.parquet.ParquetSizeEstimator;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.types.StructType;

/**
 * A DataFrame's join on our operator, for a caller that consumes output batches rather than rows.
 */
public final class PlannedJoin {
    private final StructType schema;
    private final ForcedJoin join;
    private final Packing packing;

    private PlannedJoin(StructType schema, ForcedJoin join, Packing packing) {
        this.schema = schema;
        this.join = join;
        this.packing = packing;
    }

    /**
     * Plans a join with an equality between its sides, perhaps under a projection of plain or
     * renamed columns.
     */
    public static PlannedJoin of(Dataset<Row> joined) {
        return new PlannedJoin(joined.schema(), ForcedJoin.of(joined.queryExecution()), Packing.NONE);
    }

    /** Wraps a join that is already planned. {@code schema} has a field for each of its columns. */
    public static PlannedJoin of(StructType schema, ForcedJoin join) {
        return new PlannedJoin(schema, join, Packing.NONE);
    }

    /** The same join with a packed result: a large product is emitted as its two sides. */
    public PlannedJoin packed() {
        return new PlannedJoin(
                schema,
                join,
                new Packing(Math.max(
                        0, Setting.MIN_PACKED_PAIRS.number(join.operator().conf()))));
    }

    public boolean isPacked() {
        return packing.exists();
    }

    public StructType schema() {
        return schema;
    }

    /** Where each field of the schema comes from. */
    public List<ResultColumn> columns() {
        return join.columns();
    }

    /** The layouts of the sides' batches, which the output batches point into. */
    public Both<SideLayout> layouts() {
        return join.operator().operands().layouts();
    }

    /** For each left key that is written as {@code coalesce(left, right)}, the right key. */
    public Map<Integer, Integer> coalescedKeys() {
        return join.coalescedKeys();
    }

    /**
     * Forecasts the result's size, by counting the frequent keys and joining a sample of the rows.
     */
    public SizeForecast predict(JoinProgress progress) {
        try (JoinRun run = newRun(progress)) {
            return run.predict(run.profile(), sizeEstimator());
        }
    }

    /** Estimates the size of tiles as Parquet. */
    public TileSizeEstimator sizeEstimator() {
        return new ParquetSizeEstimator(ParquetLayouts.of(schema, columns()));
    }

    public JoinRun newRun(JoinProgress progress) {
        return join.operator().newRun(packing, progress);
    }

    public <R extends Serializable> JoinOutcome<R> run(SinkFactory<R> sinks, JoinProgress progress) {
        try (JoinRun run = newRun(progress)) {
            return run.join(run.profile(), sinks);
        }
    }

    /**
     * Runs with the given profile instead of sampling. A wrong profile, or one of another seed,
     * changes no result.
     */
    public <R extends Serializable> JoinOutcome<R> run(Profile profile, SinkFactory<R> sinks, JoinProgress progress) {
        try (JoinRun run = newRun(progress)) {
            return run.join(profile, sinks);
        }
    }

    public Profile profile() {
        try (JoinRun run = newRun(JoinProgress.NONE)) {
            return run.profile();
        }
    }
}
