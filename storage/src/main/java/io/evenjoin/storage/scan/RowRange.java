package io.evenjoin.storage.scan;

import java.io.Serializable;
import org.apache.commons.lang3.Validate;

/** The rows {@code [fromRow, toRow)} of a file that had {@code fileRows} rows when the scan was planned. */
public record RowRange(InputFile file, long fileRows, long fromRow, long toRow) implements Serializable {
    public RowRange {
        Validate.isTrue(
                0 <= fromRow && fromRow <= toRow && toRow <= fileRows,
                "Invalid rows [%d, %d) of %d",
                fromRow,
                toRow,
                fileRows);
    }

    public long rows() {
        return toRow - fromRow;
    }
}
