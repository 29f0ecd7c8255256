package io.evenjoin.spark.rows;

import io.evenjoin.core.batch.BatchBuilder;
import io.evenjoin.core.batch.BytesColumn;
import io.evenjoin.core.batch.Column;
import io.evenjoin.core.batch.ColumnType;
import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.core.batch.DictionaryColumn;
import java.util.List;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * Collects the texts that a {@link PairLoop} gives. They are stored as dictionary ids until one does not fit in the
 * dictionary, and as plain bytes from then on.
 */
public final class TextResults {
    private final TextIds numbering = new TextIds();
    private final BatchBuilder builder = new BatchBuilder(List.of(ColumnType.BYTES), 0);
    private final BytesColumn.Builder others = (BytesColumn.Builder) builder.column(0);
    private boolean givenUp;
    private boolean coded;
    private int[] ids = {};
    private int rows;

    // The last two texts and their ids. A CASE often returns the same two objects again, which then need no hashing.
    private UTF8String latest;
    private UTF8String earlier;
    private int latestId;
    private int earlierId;

    void begin(int maxRows) {
        ids = ids.length < maxRows ? new int[maxRows] : ids;
        builder.clear();
        rows = 0;
        coded = !givenUp;
        latest = null;
        earlier = null;
    }

    /** Returns the bytes that the value takes in a plain column. */
    @SuppressWarnings("ReferenceEquality") // Spark never changes a text's object.
    public int append(UTF8String text) {
        int id = text == null || givenUp
                ? Dictionary.ABSENT
                : text == latest ? latestId : text == earlier ? earlierId : lookUp(text);
        if (id == Dictionary.ABSENT) {
            appendPlain(text);
        }
        ids[rows++] = id;
        return Integer.BYTES + (text == null ? 0 : text.numBytes());
    }

    Column build() {
        others.appendEmpty(rows - builder.rows());
        BytesColumn plain = others.build();
        return coded ? new DictionaryColumn(numbering.dictionary(), ids, plain) : plain;
    }

    private int lookUp(UTF8String text) {
        earlier = latest;
        earlierId = latestId;
        latest = text;
        latestId = numbering.idOf(text);
        givenUp = latestId == Dictionary.ABSENT;
        return latestId;
    }

    private void appendPlain(UTF8String text) {
        others.appendEmpty(rows - builder.rows());
        if (text == null) {
            others.appendNull();
        } else {
            int at = others.appendValue(text.numBytes());
            text.writeToMemory(others.bytes(), (long) Platform.BYTE_ARRAY_OFFSET + at);
        }
    }
}
