package io.evenjoin.spark.execution.round;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.join.BlockMatches;
import io.evenjoin.core.round.Stages.Gathered;
import io.evenjoin.core.round.Stages.KeptMatches;
import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Fetch.Span;
import io.evenjoin.core.shuffle.RowStats;
import io.evenjoin.core.task.WorkUnit.Padding;
import io.evenjoin.spark.execution.output.SinkFactory;
import io.evenjoin.spark.execution.task.MatchMapper;
import io.evenjoin.spark.execution.task.TaskWork;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.stage.MappedRdd;
import io.evenjoin.spark.stage.StageRunner;
import io.evenjoin.spark.stage.TaskResults;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.internal.SQLConf;

/**
 * Moves the matches that are too many for the driver from the tiles to the units that pad. A task that writes the
 * result cannot write a shuffle too, so two short stages come in between.
 *
 * <pre>
 *   join 1                       gather 1                             gather 1          pad 1
 *
 *   tile --> MatchStore -------> MatchMapper --> a partition for --+--> count --> the driver
 *       \                        ^               each padding unit  \
 *        +-- if those are lost, -+                                   +----------------> padding
 *            it runs again
 * </pre>
 *
 * Only the checksum in the winning attempt's result says what a tile has matched. So each row is padded by one unit,
 * from the matches of the pairs that were written, whichever attempts ran or were lost.
 */
public record MatchShuffle(StageRunner runner, RoutedTables tables) {
    /** Small bitmaps grow several times over in a task's result, which has other content too. */
    private static final int PARTS_OF_RESULT_LIMIT = 32;

    /** The most bytes of matches that the tasks of one stage may return to the driver. */
    public static long reportedBytes(SparkContext spark, SQLConf conf) {
        long given = Setting.REPORTED_MATCH_BYTES.number(conf);
        return given == 0 ? TaskResults.limitBytes(spark) / PARTS_OF_RESULT_LIMIT : given;
    }

    /** @param sinks see {@link MatchMapper} */
    List<Gathered> gather(List<KeptMatches> kept, List<Padding> paddings, SinkFactory<?> sinks) {
        if (paddings.isEmpty()) {
            return List.of();
        }
        String stage = "gather " + tables.rounds();
        tables.shuffleMatches(
                stage,
                new MappedRdd<>(
                        tables.tasks(kept.stream().map(List::of).toList()), new MatchMapper(tables.work(), sinks)),
                StageRunner.equalCosts(kept.size()),
                paddings.size());
        List<IntSummaryStatistics> senders = Stream.generate(IntSummaryStatistics::new)
                .limit(paddings.size())
                .toList();
        for (int mapper = 0; mapper < kept.size(); mapper++) {
            for (int padding : Set.copyOf(kept.get(mapper).paddingByBlock().values())) {
                senders.get(padding).accept(mapper);
            }
        }
        List<Padding> units = IntStream.range(0, paddings.size())
                .mapToObj(index -> withMatchesOf(senders.get(index), tables.rounds(), index, paddings.get(index)))
                .toList();
        List<Long> matchedRows = count(stage, units);
        return IntStream.range(0, units.size())
                .mapToObj(index -> new Gathered(units.get(index), matchedRows.get(index)))
                .toList();
    }

    /** Each sender has written one frame for the unit, which counts as one row. */
    private static Padding withMatchesOf(IntSummaryStatistics senders, int round, int partition, Padding unit) {
        if (senders.getCount() == 0) {
            return unit;
        }
        Fetch matches = new Fetch(
                round,
                List.of(new Span(partition, senders.getMin(), senders.getMax() + 1)),
                (int) senders.getCount(),
                new Both<>(new RowStats(senders.getCount(), 0, 0), RowStats.NONE));
        return new Padding(unit.fetch(), unit.matched(), matches);
    }

    /** Returns how many rows of each unit have matched. */
    private List<Long> count(String stage, List<Padding> units) {
        TaskWork work = tables.work();
        int each = units.size() / work.spec().tuning().cores() + 1;
        List<List<Padding>> tasks = IntStream.iterate(0, from -> from < units.size(), from -> from + each)
                .mapToObj(from -> List.copyOf(units.subList(from, Math.min(from + each, units.size()))))
                .toList();
        MappedRdd<Padding, List<Long>> counts = new MappedRdd<>(tables.tasks(tasks), (ofTask, context) -> {
            List<Long> rows = new ArrayList<>();
            ofTask.forEachRemaining(unit -> rows.add(BlockMatches.count(
                    work.spec(), work.withAllMatches(unit, context).matched())));
            return List.of(rows).iterator();
        });
        return runner.collect(stage, counts, StageRunner.equalCosts(tasks.size())).stream()
                .flatMap(List::stream)
                .toList();
    }
}
