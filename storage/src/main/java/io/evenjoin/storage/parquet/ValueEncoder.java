package io.evenjoin.storage.parquet;

import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.Encoding;

/** Encodes the values of one column chunk, one buffer after another. */
interface ValueEncoder {
    Encoding encoding();

    /** Takes the next buffer's values, to which the ranges of later calls refer. */
    void load(PlainValues values);

    /** About how many bytes one repeat of the range's values takes. */
    long bytes(RepeatedEntries range);

    /** Whether the encoding has runs, in which repeats of a value take no further bytes. */
    boolean hasRuns();

    /** Writes the values of one page. */
    void write(List<RepeatedEntries> page, ByteList out);

    default Optional<ColumnDictionary> dictionary() {
        return Optional.empty();
    }
}
