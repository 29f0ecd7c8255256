package io.evenjoin.core.shuffle;

import io.evenjoin.core.batch.Volume;
import java.io.Serializable;

/**
 * A count of rows that both the sender and the receiver keep. If a rerun of the sender routed other rows than the run
 * that was planned on, the two disagree.
 *
 * @param bytes the rows' size as a batch
 */
public record Tally(long rows, long bytes, long fingerprint) implements Serializable {
    public static final Tally NONE = new Tally(0, 0, 0);

    public Volume volume() {
        return new Volume((double) rows, (double) bytes);
    }

    public Tally plus(Tally other) {
        return new Tally(rows + other.rows, bytes + other.bytes, fingerprint + other.fingerprint);
    }
}
