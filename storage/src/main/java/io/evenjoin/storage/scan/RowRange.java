package io.evenjoin.storage.scan;

import java.io.Serializable;

/** The rows {@code [fromRow, toRow)} of a file that had {@code fileRows} rows when the scan was planned. */
public record RowRange(InputFile file, long fileRows, long fromRow, long toRow) implements Serializable {
    public long rows() {
        return toRow - fromRow;
    }
}
