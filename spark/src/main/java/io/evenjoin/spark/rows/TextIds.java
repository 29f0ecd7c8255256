package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Dictionary;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * A dictionary of the texts that an expression gives in one task. The writer translates an id by one array lookup,
 * whereas it must copy, hash and compare a plain text.
 */
public final class TextIds {
    public static final long MEMORY_BYTES = 2 << 20;

    private static final int MAX_TOTAL_BYTES = 1 << 20;
    private static final int MAX_TEXT_BYTES = 256;

    private final Dictionary dictionary = Dictionary.growing(MAX_TOTAL_BYTES);
    private final byte[] bytes = new byte[MAX_TEXT_BYTES + BytesColumn.SLACK_BYTES];

    public Dictionary dictionary() {
        return dictionary;
    }

    /** Returns {@link Dictionary#ABSENT} for a long text, or for a new one once the dictionary is full. */
    public int idOf(UTF8String text) {
        if (text.numBytes() > MAX_TEXT_BYTES) {
            return Dictionary.ABSENT;
        }
        text.writeToMemory(bytes, Platform.BYTE_ARRAY_OFFSET);
        return dictionary.add(bytes, 0, text.numBytes());
    }
}
