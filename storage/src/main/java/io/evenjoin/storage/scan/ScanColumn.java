package io.evenjoin.storage.scan;

import static org.apache.parquet.format.ConvertedType.INT_16;
import static org.apache.parquet.format.ConvertedType.INT_32;
import static org.apache.parquet.format.ConvertedType.INT_64;
import static org.apache.parquet.format.ConvertedType.INT_8;
import static org.apache.parquet.format.ConvertedType.UINT_16;
import static org.apache.parquet.format.ConvertedType.UINT_32;
import static org.apache.parquet.format.ConvertedType.UINT_8;

import io.evenjoin.core.batch.Dictionary;
import io.evenjoin.storage.nested.LeafPath;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Optional;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Type;

/**
 * A top-level column or one of its leaves, and the SQL type to read it as. Only a decimal has a precision and a scale.
 *
 * @param dictionary if it is not null, the column's dictionary-encoded pages are read as ids in it
 * @param path null for a flat column. Otherwise the name is that of the nested column, and the type is that of the leaf.
 */
public record ScanColumn(String name, Kind kind, int precision, int scale, Dictionary dictionary, LeafPath path)
        implements Serializable {
    private static final int MAX_LONG_DIGITS = 18;
    private static final int UNSIGNED_LONG_DIGITS = 20;

    public enum Kind {
        BOOLEAN,
        TINYINT,
        SMALLINT,
        INT,
        BIGINT,
        FLOAT,
        DOUBLE,
        DECIMAL,
        DATE,
        TIMESTAMP,
        TIMESTAMP_NTZ,
        TIMESTAMP_NANOS,
        TIMESTAMP_NTZ_NANOS,
        STRING,
        BINARY
    }

    public ScanColumn(String name, Kind kind) {
        this(name, kind, 0, 0);
    }

    public ScanColumn(String name, Kind kind, int precision, int scale) {
        this(name, kind, precision, scale, null, null);
    }

    /** Only text and lists may have a dictionary. */
    public ScanColumn with(Dictionary other) {
        return new ScanColumn(name, kind, precision, scale, other, path);
    }

    /** The leaf of this type at a place within the column. */
    public ScanColumn at(LeafPath leaf) {
        return new ScanColumn(name, kind, precision, scale, dictionary, leaf);
    }

    /** Whether it is a leaf within a list or a map. */
    public boolean isRepeated() {
        return path != null && path.isRepeated();
    }

    public boolean isText() {
        return kind == Kind.STRING || kind == Kind.BINARY;
    }

    public boolean isNanos() {
        return kind == Kind.TIMESTAMP_NANOS || kind == Kind.TIMESTAMP_NTZ_NANOS;
    }

    boolean holdsBytes() {
        return isRepeated() || valuesAreBytes();
    }

    boolean valuesAreBytes() {
        return isText() || isNanos() || precision > MAX_LONG_DIGITS;
    }

    /**
     * The conversion from a file's column to this type. Empty unless it is unambiguous; Spark's reader takes the rest.
     */
    Optional<Conversion> conversionFrom(SchemaElement stored) {
        return switch (kind) {
            case BOOLEAN -> asStoredIf(isUnannotated(stored, Type.BOOLEAN));
            case TINYINT -> asStoredIf(is(stored, Type.INT32, INT_8));
            case SMALLINT -> asStoredIf(is(stored, Type.INT32, INT_8, UINT_8, INT_16));
            case INT -> asStoredIf(fitsInt(stored));
            case BIGINT ->
                is(stored, Type.INT32, UINT_32)
                        ? Optional.of(Conversion.UNSIGNED_INT)
                        : asStoredIf(
                                fitsInt(stored) || isUnannotated(stored, Type.INT64) || is(stored, Type.INT64, INT_64));
            case FLOAT -> asStoredIf(isUnannotated(stored, Type.FLOAT));
            case DOUBLE -> asStoredIf(isUnannotated(stored, Type.DOUBLE));
            case DECIMAL -> decimalFrom(stored);
            case DATE -> asStoredIf(is(stored, Type.INT32, ConvertedType.DATE));
            case TIMESTAMP, TIMESTAMP_NTZ, TIMESTAMP_NANOS, TIMESTAMP_NTZ_NANOS -> timestampFrom(stored);
            case STRING -> asStoredIf(isText(stored));
            case BINARY -> asStoredIf(isText(stored) || isUnannotated(stored, Type.FIXED_LEN_BYTE_ARRAY));
        };
    }

    private Optional<Conversion> decimalFrom(SchemaElement stored) {
        if (is(stored, Type.INT64, ConvertedType.UINT_64) && precision == UNSIGNED_LONG_DIGITS && scale == 0) {
            return Optional.of(Conversion.UNSIGNED_LONG);
        }
        if (stored.getConverted_type() != ConvertedType.DECIMAL
                || stored.getPrecision() != precision
                || stored.getScale() != scale) {
            return Optional.empty();
        }
        return switch (stored.getType()) {
            case INT32, INT64 -> asStoredIf(!valuesAreBytes());
            case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY ->
                Optional.of(valuesAreBytes() ? Conversion.BIG_ENDIAN_TO_SHORTEST : Conversion.BIG_ENDIAN_TO_LONG);
            default -> Optional.empty();
        };
    }

    private Optional<Conversion> timestampFrom(SchemaElement stored) {
        boolean wantsInstant = kind == Kind.TIMESTAMP || kind == Kind.TIMESTAMP_NANOS;
        if (isUnannotated(stored, Type.INT96) && kind == Kind.TIMESTAMP) {
            return Optional.of(Conversion.INT96_TO_MICROS);
        }
        if (stored.getType() != Type.INT64
                || !stored.isSetLogicalType()
                || !stored.getLogicalType().isSetTIMESTAMP()) {
            return Optional.empty();
        }
        TimestampType timestamp = stored.getLogicalType().getTIMESTAMP();
        if (timestamp.isIsAdjustedToUTC() != wantsInstant) {
            return Optional.empty();
        }
        if (isNanos()) {
            return Optional.of(Conversion.NANOS)
                    .filter(any -> timestamp.getUnit().isSetNANOS());
        }
        return timestamp.getUnit().isSetMILLIS()
                ? Optional.of(Conversion.MILLIS_TO_MICROS)
                : asStoredIf(timestamp.getUnit().isSetMICROS());
    }

    private static boolean fitsInt(SchemaElement stored) {
        return isUnannotated(stored, Type.INT32) || is(stored, Type.INT32, INT_8, UINT_8, INT_16, UINT_16, INT_32);
    }

    private static boolean isText(SchemaElement stored) {
        return isUnannotated(stored, Type.BYTE_ARRAY)
                || is(stored, Type.BYTE_ARRAY, ConvertedType.UTF8, ConvertedType.ENUM, ConvertedType.JSON);
    }

    private static boolean isUnannotated(SchemaElement stored, Type type) {
        return stored.getType() == type && !stored.isSetConverted_type() && !stored.isSetLogicalType();
    }

    private static boolean is(SchemaElement stored, Type type, ConvertedType... annotations) {
        return stored.getType() == type && Arrays.asList(annotations).contains(stored.getConverted_type());
    }

    private static Optional<Conversion> asStoredIf(boolean condition) {
        return condition ? Optional.of(Conversion.NONE) : Optional.empty();
    }
}
