package io.evenjoin.spark.fetch;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.storage.BlockManagerId;
import org.apache.spark.storage.ShuffleBlockId;

/** Parcels that travel together from one executor. */
record Consignment(BlockManagerId holder, List<Stored> parcels) {
    /** Large enough that a round trip is no matter, and small enough to pass through a relay's heap. */
    static final long MOST_BYTES = 8 << 20;

    /** @param bytes Spark's estimate */
    record Stored(BlockManagerId holder, ShuffleBlockId id, int mapper, long bytes) {}

    /** As few as can be, and in random order, or all readers would call on the same holder at once. */
    static List<Consignment> of(List<Stored> parcels) {
        List<Consignment> all = new ArrayList<>();
        Map<BlockManagerId, Consignment> open = new HashMap<>();
        for (Stored parcel : parcels) {
            Consignment last = open.get(parcel.holder);
            if (last == null || last.bytes() + parcel.bytes > MOST_BYTES) {
                last = new Consignment(parcel.holder, new ArrayList<>());
                open.put(parcel.holder, last);
                all.add(last);
            }
            last.parcels.add(parcel);
        }
        Collections.shuffle(all);
        return all;
    }

    long bytes() {
        return parcels.stream().mapToLong(Stored::bytes).sum();
    }

    Errand errand() {
        List<String> ids = parcels.stream().map(parcel -> parcel.id.name()).toList();
        return new Errand(holder.executorId(), holder.host(), holder.port(), ids);
    }

    /** Tells Spark to make the holder's output again. It must be created on the task's thread. */
    FetchFailedException failure(Throwable cause) {
        Stored first = parcels.get(0);
        return new FetchFailedException(
                holder, first.id.shuffleId(), first.id.mapId(), first.mapper, first.id.reduceId(), cause);
    }
}
