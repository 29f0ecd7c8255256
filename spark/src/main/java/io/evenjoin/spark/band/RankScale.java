package io.evenjoin.spark.band;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.List;

/**
 * The {@link Splitters} by which one join ranks its text, binary values and wide decimals. The join's expressions are made
 * before any row is read, so they hold this, and the splitters are filled in later.
 *
 * <p>Ranks are comparable only if all tasks use the same splitters. So a scale that is sent to a task, or used, before it has
 * been fitted stays without any for good. That costs only time.
 */
public final class RankScale implements Serializable {
    private static final long serialVersionUID = 1;

    private Splitters splitters;

    public synchronized boolean isSettled() {
        return splitters != null;
    }

    /** Does nothing if the scale is settled. */
    public synchronized void fit(List<byte[]> sample) {
        if (splitters == null) {
            splitters = Splitters.of(sample);
        }
    }

    long rank(byte[] value) {
        if (splitters == null) {
            fit(List.of());
        }
        return splitters.rank(value);
    }

    private void writeObject(ObjectOutputStream output) throws IOException {
        fit(List.of());
        output.defaultWriteObject();
    }

    @Override
    public String toString() {
        return "scale";
    }
}
