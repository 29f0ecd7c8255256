package io.evenjoin.spark.execution.task;

import io.evenjoin.core.shuffle.Fetch;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.core.task.WorkUnit;
import io.evenjoin.spark.rows.Iterators;
import io.evenjoin.spark.shuffle.Prefetch;
import io.evenjoin.spark.shuffle.RoundShuffles;
import io.evenjoin.spark.shuffle.Shuffle;
import io.evenjoin.spark.stage.ClaimedUnits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import org.apache.spark.TaskContext;

/** A task's units with their frames. Each unit's are fetched while the one before is joined. */
interface UnitInputs extends Iterator<UnitInputs.Input>, AutoCloseable {
    /** @param frames is given the memory that the unit has been granted */
    record Input(WorkUnit unit, LongFunction<Iterator<Frame>> frames) {}

    @Override
    void close();

    /** @param ofTask all of one round */
    static Iterator<Input> ofList(Iterator<WorkUnit> ofTask, RoundShuffles shuffles, TaskContext context) {
        List<WorkUnit> units = new ArrayList<>();
        ofTask.forEachRemaining(units::add);
        List<Fetch> fetches = units.stream().map(WorkUnit::fetch).toList();
        if (fetches.isEmpty()) {
            return Collections.emptyIterator();
        }
        Shuffle.Reader reader = shuffles.rowsOf(fetches.get(0)).read(fetches, context);
        return Iterators.map(units.iterator(), unit -> new Input(unit, grantedBytes -> reader.next()));
    }

    /** @param joinBytes the most memory for one unit and the next one's frames together */
    static UnitInputs ofClaims(ClaimedUnits units, RoundShuffles shuffles, long joinBytes, TaskContext context) {
        return new UnitInputs() {
            /** Null, or that of the unit ahead. */
            private Prefetch prefetch;

            @Override
            public boolean hasNext() {
                return units.hasNext();
            }

            @Override
            public Input next() {
                WorkUnit expected = units.ahead().orElse(null);
                WorkUnit unit = units.next();
                if (unit != expected) {
                    close();
                }
                Iterator<Frame> frames =
                        prefetch == null ? shuffles.readRows(unit.fetch(), context) : prefetch.frames();
                prefetch = null;
                return new Input(unit, grantedBytes -> Iterators.thenRun(frames, () -> fetchAhead(grantedBytes)));
            }

            @Override
            public void close() {
                if (prefetch != null) {
                    prefetch.close();
                    prefetch = null;
                }
            }

            /** A unit holds frames in a third of its memory at most. */
            private void fetchAhead(long grantedBytes) {
                long spareBytes = Math.min(joinBytes - grantedBytes, joinBytes / 3);
                units.ahead()
                        .ifPresent(next -> prefetch =
                                new Prefetch(shuffles.rowsOf(next.fetch()), next.fetch(), spareBytes, context));
            }
        };
    }
}
