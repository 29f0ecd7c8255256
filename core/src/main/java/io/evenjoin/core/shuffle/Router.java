package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.key.Key;
import io.evenjoin.core.key.KeyGroups;
import io.evenjoin.core.key.KeyIndex;
import io.evenjoin.core.key.KeyLabels;
import io.evenjoin.core.spec.JoinSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives each row of one side of one mapper its slot: a function of the routes, the row's key and its position. */
final class Router {
    private final JoinSpec spec;
    private final Routes routes;
    private final Side side;
    private final KeyLabels labeller;
    private final KeyIndex hotKeys;
    private final long[] hotRowsSeen;
    private final HotKeyValue[] sightings;
    private final Map<Integer, BandStats.Builder> spreads = new HashMap<>();
    private final DominantKeys dominantKeys;
    private long[][] bandValues;
    private long[] hashes = new long[0];
    private int[] slots = new int[0];

    Router(JoinSpec spec, Routes routes, Side side, KeyLabels labeller) {
        this.spec = spec;
        this.routes = routes;
        this.side = side;
        this.labeller = labeller;
        hotKeys = new KeyIndex(
                routes.hotRoutes().stream().mapToLong(Routes.HotRoute::hash).toArray());
        hotRowsSeen = new long[routes.hotRoutes().size()];
        sightings = new HotKeyValue[routes.hotRoutes().size()];
        dominantKeys = new DominantKeys(routes.round() == 1 ? 0 : routes.buckets());
    }

    int[] route(Batch batch) {
        if (slots.length < batch.rows()) {
            hashes = new long[batch.rows()];
            slots = new int[batch.rows()];
        }
        Key key = spec.keys().on(side);
        spec.hashKeys(side, batch, hashes);
        bandValues = spec.band().bounds().stream()
                .map(bound -> bound.values(side, batch))
                .toArray(long[][]::new);
        assignSlots(batch, key.unmatchable(batch));
        if (side == Side.RIGHT && spec.asksOnlyExistence()) {
            dropRepeatsOfHotKeys(batch);
        }
        dominantKeys.add(batch, hashes, slots);
        return slots;
    }

    /** None in the first round, where nearly every job ends and the vote would slow every row. */
    Map<Long, Long> dominantKeys() {
        return dominantKeys.heaviest();
    }

    /** By hash. */
    Map<Long, HotKeyValue> sightings() {
        return IntStream.range(0, sightings.length)
                .filter(hot -> sightings[hot] != null)
                .boxed()
                .collect(Collectors.toMap(hot -> routes.hotRoutes().get(hot).hash(), hot -> sightings[hot]));
    }

    /** By slot. */
    Map<Integer, BandStats> spreads() {
        Map<Integer, BandStats> built = new HashMap<>();
        spreads.forEach((slot, spread) -> built.put(slot, spread.build()));
        return built;
    }

    private void assignSlots(Batch batch, boolean[] unmatchable) {
        int nullKeySlot = spec.type().keepsUnmatched(side) ? routes.nullKeySlot(side) : PartitionBuffer.DROP;
        for (int row = 0; row < batch.rows(); row++) {
            int hot = hotKeys.indexOf(hashes[row]);
            if (unmatchable != null && unmatchable[row]) {
                slots[row] = nullKeySlot;
            } else if (hot != KeyIndex.ABSENT) {
                slots[row] = nextLane(hot, batch, row);
            } else {
                slots[row] = routes.coldSlot(hashes[row]);
            }
        }
    }

    private int nextLane(int hot, Batch batch, int row) {
        see(hot, batch, row);
        Routes.Lanes lanes = routes.hotRoutes().get(hot).lanes().on(side);
        if (bandValues.length == 0) {
            return lanes.firstSlot() + lanes.laneOf(hotRowsSeen[hot]++, 0);
        }
        int slot = lanes.firstSlot() + lanes.laneOf(hotRowsSeen[hot]++, bandValues[0][row]);
        spreads.computeIfAbsent(slot, any -> new BandStats.Builder(bandValues.length))
                .add(bandValues, row);
        return slot;
    }

    /** Only packing needs the keys compared. */
    private void see(int hot, Batch batch, int row) {
        if (sightings[hot] == null) {
            String label = labeller.of(batch, row);
            sightings[hot] = spec.packing().storesChunks()
                    ? HotKeyValue.of(label, spec.keys().on(side), batch, row)
                    : HotKeyValue.ofLabel(label);
        } else if (sightings[hot].isOneKey()) {
            sightings[hot] = sightings[hot].and(spec.keys().on(side), batch, row);
        }
    }

    /** One row proves that a key exists. Keys are compared, not hashes, lest a colliding key lose its only row. */
    private void dropRepeatsOfHotKeys(Batch batch) {
        int[] hotRows = new int[batch.rows()];
        int count = 0;
        for (int row = 0; row < batch.rows(); row++) {
            if (slots[row] >= Routes.firstHotSlot(routes.buckets())) {
                hotRows[count++] = row;
            }
        }
        BatchBuilder hot = new BatchBuilder(spec.shapes().on(side), count);
        hot.gather(batch, hotRows, 0, count);
        KeyGroups groups = KeyGroups.of(
                Both.of(each -> hot.build()), Both.of(each -> spec.keys().on(side)), spec.hash());
        KeyGroups.Members members = groups.members().left();
        for (int group = 0; group < groups.count(); group++) {
            for (int i = members.starts()[group] + 1; i < members.starts()[group + 1]; i++) {
                slots[hotRows[members.positions()[i]]] = PartitionBuffer.DROP;
            }
        }
    }
}
