package io.evenjoin.storage.parquet;

/** An encoder that writes out every repeat of a value, and leaves it to the compressor to find them. */
abstract class ExpandingEncoder implements ValueEncoder {
    protected PlainValues values;

    @Override
    public final void load(PlainValues staged) {
        values = staged;
    }

    @Override
    public final long bytes(RepeatedEntries stretch) {
        return values.bytesOf(stretch);
    }

    @Override
    public final boolean hasRuns() {
        return false;
    }
}
