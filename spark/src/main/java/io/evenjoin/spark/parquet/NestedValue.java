package io.evenjoin.spark.parquet;

import io.evenjoin.storage.parquet.Shredder.Leaf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecializedGetters;
import org.apache.spark.sql.catalyst.util.ArrayData;
import org.apache.spark.sql.catalyst.util.MapData;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.BinaryType;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.ByteType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.ShortType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.unsafe.Platform;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * One place in a nested type, which adds its values to Parquet's leaf columns. An entry's definition level counts the
 * optional or repeated fields above it that are present, and its repetition level tells which list has moved on.
 *
 * <pre>
 *   array of int       null    []    [null]    [5, 7]
 *   definition           0      1       2       3  3
 *   repetition           0      0       0       0  1
 * </pre>
 *
 * Everything but a map's key is optional, as the result's schema has it.
 */
final class NestedValue {
    private interface Content {
        void write(SpecializedGetters parent, int ordinal, int repetition);
    }

    /** The definition level of a value here that is not null, and the number of lists around it. */
    private final int defined;

    private final int depth;
    private final List<Leaf> leaves = new ArrayList<>();
    private final Iterator<? extends Leaf> unused;
    private final Content content;

    private NestedValue(DataType type, int defined, int depth, Iterator<? extends Leaf> unused) {
        this.defined = defined;
        this.depth = depth;
        this.unused = unused;
        if (type instanceof StructType struct) {
            content = struct(struct);
        } else if (type instanceof ArrayType array) {
            content = array(array);
        } else if (type instanceof MapType map) {
            content = map(map);
        } else {
            content = primitive(type);
        }
    }

    /** Whether every leaf of the type is held in a row just as Parquet stores it. */
    static boolean canWalk(DataType type) {
        if (type instanceof StructType struct) {
            return Stream.of(struct.fields()).map(StructField::dataType).allMatch(NestedValue::canWalk);
        }
        if (type instanceof ArrayType array) {
            return canWalk(array.elementType());
        }
        if (type instanceof MapType map) {
            return canWalk(map.keyType()) && canWalk(map.valueType());
        }
        boolean wide = type instanceof DecimalType decimal && decimal.precision() > Decimal.MAX_LONG_DIGITS();
        return ParquetLayouts.isFlat(type) && !wide && !(type instanceof UserDefinedType<?>);
    }

    static NestedValue ofField(DataType type, List<? extends Leaf> leaves) {
        return new NestedValue(type, 1, 0, leaves.iterator());
    }

    void write(SpecializedGetters parent, int ordinal, int repetition) {
        if (parent.isNullAt(ordinal)) {
            writeNulls(repetition, defined - 1);
        } else {
            content.write(parent, ordinal, repetition);
        }
    }

    private void writeNulls(int repetition, int definition) {
        for (int i = 0; i < leaves.size(); i++) {
            leaves.get(i).addNull(repetition, definition);
        }
    }

    private NestedValue child(DataType type, int moreLevels, int moreLists) {
        NestedValue child = new NestedValue(type, defined + moreLevels, depth + moreLists, unused);
        leaves.addAll(child.leaves);
        return child;
    }

    private Content struct(StructType type) {
        NestedValue[] fields = new NestedValue[type.size()];
        Arrays.setAll(fields, i -> child(type.fields()[i].dataType(), 1, 0));
        return (parent, ordinal, repetition) -> {
            InternalRow row = parent.getStruct(ordinal, fields.length);
            for (int i = 0; i < fields.length; i++) {
                fields[i].write(row, i, repetition);
            }
        };
    }

    private Content array(ArrayType type) {
        NestedValue element = child(type.elementType(), 2, 1);
        return (parent, ordinal, repetition) -> element.writeAll(parent.getArray(ordinal), repetition, defined);
    }

    private Content map(MapType type) {
        NestedValue key = child(type.keyType(), 1, 1);
        NestedValue value = child(type.valueType(), 2, 1);
        return (parent, ordinal, repetition) -> {
            MapData map = parent.getMap(ordinal);
            key.writeAll(map.keyArray(), repetition, defined);
            value.writeAll(map.valueArray(), repetition, defined);
        };
    }

    /** Writes the elements of a list, whose own definition level is given. */
    private void writeAll(ArrayData elements, int repetition, int listDefined) {
        if (elements.numElements() == 0) {
            writeNulls(repetition, listDefined);
        }
        for (int i = 0; i < elements.numElements(); i++) {
            write(elements, i, i == 0 ? repetition : depth);
        }
    }

    private Content primitive(DataType type) {
        Leaf leaf = unused.next();
        if (leaf.descriptor().getMaxDefinitionLevel() != defined
                || leaf.descriptor().getMaxRepetitionLevel() != depth) {
            throw new IllegalStateException(
                    "Expected the levels " + defined + " and " + depth + " for " + leaf.descriptor());
        }
        leaves.add(leaf);
        if (type instanceof StringType || type instanceof BinaryType) {
            // A row holds both alike.
            return (parent, ordinal, repetition) -> addBytes(parent.getUTF8String(ordinal), repetition, leaf);
        }
        if (type instanceof BooleanType) {
            return (parent, ordinal, repetition) -> leaf.addNumber(repetition, parent.getBoolean(ordinal) ? 1 : 0);
        }
        if (type instanceof ByteType) {
            return (parent, ordinal, repetition) -> leaf.addNumber(repetition, parent.getByte(ordinal));
        }
        if (type instanceof ShortType) {
            return (parent, ordinal, repetition) -> leaf.addNumber(repetition, parent.getShort(ordinal));
        }
        // This also reads the bits of floats and doubles, and a decimal's unscaled value.
        return type.defaultSize() == Integer.BYTES
                ? (parent, ordinal, repetition) -> leaf.addNumber(repetition, parent.getInt(ordinal))
                : (parent, ordinal, repetition) -> leaf.addNumber(repetition, parent.getLong(ordinal));
    }

    private static void addBytes(UTF8String value, int repetition, Leaf leaf) {
        int from = (int) (value.getBaseOffset() - Platform.BYTE_ARRAY_OFFSET);
        leaf.addBytes(repetition, (byte[]) value.getBaseObject(), from, value.numBytes());
    }
}
