package io.evenjoin.storage.parquet;

import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.Encoding;

/** Encodes the values of one column chunk, one stage after another. */
interface ValueEncoder {
    Encoding encoding();

    /** Takes the next stage's values, which the following stretches point into. */
    void load(PlainValues values);

    /** About how many bytes the stretch's values take when they stand once. */
    long bytes(RepeatedEntries stretch);

    /** Whether a value that repeats takes no further bytes. */
    boolean hasRuns();

    /** Writes the values of one page. */
    void write(List<RepeatedEntries> page, ByteList out);

    default Optional<ColumnDictionary> dictionary() {
        return Optional.empty();
    }
}
