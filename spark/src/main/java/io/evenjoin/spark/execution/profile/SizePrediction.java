package io.evenjoin.spark.execution.profile;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.join.PairFilter;
import io.evenjoin.core.plan.Forecaster;
import io.evenjoin.core.plan.Planner;
import io.evenjoin.core.profile.ExactKeyCounts;
import io.evenjoin.core.profile.Profile;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.size.ResultSizeEstimator;
import io.evenjoin.core.size.RowSample;
import io.evenjoin.core.size.RowSampler;
import io.evenjoin.core.size.SampleRequest;
import io.evenjoin.core.size.SampleStages;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.core.size.TileSizeEstimator;
import io.evenjoin.spark.execution.side.InputScan;
import io.evenjoin.spark.rows.Operands;
import io.evenjoin.spark.rows.SideLayout;
import io.evenjoin.spark.shim.TaskKill;
import io.evenjoin.spark.stage.ListRdd;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.apache.spark.SparkContext;
import org.apache.spark.TaskContext;
import org.apache.spark.rdd.RDD;

/** Runs the stages that count a join's keys exactly and join some sample rows, to predict the size of its result. */
public record SizePrediction(SparkContext spark, StageRunner runner, Operands operands, ProfiledInputs inputs)
        implements SampleStages {
    /** @param workers is asked once the keys have been counted */
    public SizeForecast forecast(Profile profile, TileSizeEstimator tileSizes, IntSupplier workers) {
        Planner planner = inputs.planner(profile);
        Both<SideLayout> keys = operands.layouts().map(SideLayout::keysOnly);
        InputScan scan = inputs.scan(keys);
        ExactKeyCounts.Request request = new Forecaster(planner, profile).request();
        RDD<ExactKeyCounts> byTask = ProfiledInputs.tasksOf(
                scan,
                keys,
                (rows, layout) ->
                        ExactKeyCounts.take(request, rows.side(), layout.key(), layout.labels(), rows.batches()));
        ExactKeyCounts keyCounts = MergeShuffle.sum(runner, byTask, inputs.costs(scan));
        Forecast forecast = new Forecaster(planner, profile).forecast(keyCounts, workers.getAsInt());
        return new ResultSizeEstimator(planner, tileSizes, this, forecast, keyCounts)
                .estimate(byTask.getNumPartitions());
    }

    @Override
    public List<Map<SampleRequest, RowSample>> scan(String stage, RowSampler sampler) {
        InputScan scan = inputs.scan(operands.layouts());
        RDD<Map<SampleRequest, RowSample>> tasks = ProfiledInputs.tasksOf(
                scan,
                operands.layouts(),
                (rows, layout) -> sampler.take(TaskContext.getPartitionId(), rows.side(), rows.batches()));
        return runner.collect(stage, tasks, inputs.costs(scan));
    }

    @Override
    public <T> List<T> run(String stage, List<? extends Trial<T>> trials) {
        Operands shipped = operands;
        MappedRdd<Trial<T>, T> tasks = new MappedRdd<>(
                new ListRdd<>(
                        spark,
                        List.of(),
                        trials.stream().map(List::<Trial<T>>of).toList()),
                (trial, context) -> {
                    PairFilter condition = shipped.filter();
                    return List.of(trial.next().run(pairs -> {
                                TaskKill.throwIfKilled(context);
                                return condition.retain(pairs);
                            }))
                            .iterator();
                });
        return runner.collect(stage, tasks, StageRunner.equalCosts(trials.size()));
    }
}
