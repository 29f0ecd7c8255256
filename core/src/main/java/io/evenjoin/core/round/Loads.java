package io.evenjoin.core.round;

import io.evenjoin.core.batch.Side;
import io.evenjoin.core.join.TileOutcome;
import io.evenjoin.core.plan.TilePlan;
import io.evenjoin.core.plan.Worker;
import io.evenjoin.core.report.WorkerLoad;
import io.evenjoin.core.shuffle.ShuffleCounts;
import io.evenjoin.core.shuffle.Tally;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each worker's measured load. A mapper that ran again counts for the worker that ran it last. */
public final class Loads {
    private final List<ShuffleCounts> routings = new ArrayList<>();
    private final Map<String, Load> ofTiles = new HashMap<>();

    private record Load(long rowsIn, long rowsOut, long bytesIn, double bytesOut) {
        static final Load NONE = new Load(0, 0, 0, 0);

        Load plus(Load other) {
            return new Load(
                    rowsIn + other.rowsIn, rowsOut + other.rowsOut, bytesIn + other.bytesIn, bytesOut + other.bytesOut);
        }
    }

    synchronized void addRouting(ShuffleCounts counts) {
        routings.add(counts);
    }

    synchronized void addTile(String worker, TilePlan tile, TileOutcome outcome) {
        double bytesOut = 0;
        for (Side side : Side.values()) {
            Tally read = tile.fetch().expected().on(side);
            double rows = (double) (outcome.pairs()
                    + outcome.packed().stored()
                    + outcome.rows().on(side).alone());
            bytesOut += rows * read.bytes() / Math.max(1, read.rows());
        }
        Load load = new Load(
                tile.fetch().rows(), outcome.rowsEmitted(), tile.fetch().bytes(), bytesOut);
        ofTiles.merge(worker, load, Load::plus);
    }

    /** By worker id. */
    public Map<String, Long> soFar() {
        Map<String, Long> loads = new HashMap<>();
        all().forEach((worker, load) -> loads.put(worker, load.rowsIn() + load.rowsOut()));
        return loads;
    }

    /**
     * @param seen every worker that was up at some time during the job
     * @param throughout those that were up for all of it
     */
    public List<WorkerLoad> report(List<Worker> seen, List<Worker> throughout) {
        Map<String, Load> loads = all();
        List<Worker> listed = new ArrayList<>(throughout);
        for (String id : loads.keySet()) {
            Worker worker =
                    seen.stream().filter(each -> each.id().equals(id)).findAny().orElse(new Worker(id, ""));
            if (!listed.contains(worker)) {
                listed.add(worker);
            }
        }
        return listed.stream()
                .map(worker -> {
                    Load load = loads.getOrDefault(worker.id(), Load.NONE);
                    boolean up = throughout.contains(worker);
                    return new WorkerLoad(
                            worker.id(), worker.host(), up, load.rowsIn, load.rowsOut, load.bytesIn, (long)
                                    load.bytesOut);
                })
                .toList();
    }

    private synchronized Map<String, Load> all() {
        Map<String, Load> loads = new HashMap<>(ofTiles);
        routings.forEach(counts -> counts.readings()
                .forEach(read -> loads.merge(read.worker(), new Load(read.rows(), 0, read.bytes(), 0), Load::plus)));
        return loads;
    }
}
