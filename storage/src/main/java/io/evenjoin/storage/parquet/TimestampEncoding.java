package io.evenjoin.storage.parquet;

import java.util.Optional;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;

/**
 * The two ways in which Parquet stores an instant. DuckDB, Arrow and Polars take INT96 for a time without a zone, so a
 * table that has both is shifted in part, or refused.
 */
public enum TimestampEncoding {
    INT96,
    /** In any unit. We write microseconds, since milliseconds would drop digits. */
    INT64;

    /** Empty if the column holds no instants. */
    public static Optional<TimestampEncoding> of(PrimitiveType column) {
        if (column.getPrimitiveTypeName() == PrimitiveTypeName.INT96) {
            return Optional.of(INT96);
        }
        return column.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation time
                        && time.isAdjustedToUTC()
                ? Optional.of(INT64)
                : Optional.empty();
    }
}
