package io.evenjoin.storage.parquet;

/** An encoder that writes out every repeat of a value, and leaves it to the compressor to find them. */
abstract class ExpandingEncoder implements ValueEncoder {
    protected PlainValues values;

    @Override
    public final void load(PlainValues buffered) {
        values = buffered;
    }

    @Override
    public final long bytes(RepeatedEntries range) {
        return values.bytesOf(range);
    }

    @Override
    public final boolean hasRuns() {
        return false;
    }
}
