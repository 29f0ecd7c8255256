package io.evenjoin.spark.nested;

import io.evenjoin.storage.nested.LeafPath;
import io.evenjoin.storage.nested.LeafPath.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * The columns that stand for a struct, an array or a map: one for each leaf, in Parquet's order, and after them those
 * for the presence of structs. A struct outside any list needs one if it has a leaf of its own. The presence of an inner
 * struct tells that of the outer ones too, so they share it.
 */
public final class NestedType {
    private static final int NONE = -1;

    /** @param valueType of the leaf's values. It may be one that evenjoin's reader does not know. */
    public record Part(LeafPath path, DataType valueType) {
        /** The type of its column in a batch. */
        public DataType columnType() {
            return path.isRepeated() ? DataTypes.BinaryType : valueType;
        }
    }

    private final List<Part> leaves = new ArrayList<>();
    private final List<Part> presences = new ArrayList<>();
    private final List<Integer> presenceOfLeaf = new ArrayList<>();

    public NestedType(DataType type) {
        add(type, LeafPath.TOP);
    }

    /** A struct without fields has no leaves, and so counts as one itself. */
    public static boolean isNested(DataType type) {
        return type instanceof ArrayType
                || type instanceof MapType
                || (type instanceof StructType struct && struct.nonEmpty());
    }

    public List<Part> parts() {
        return Stream.concat(leaves.stream(), presences.stream()).toList();
    }

    /** For each leaf, the index of the part with its struct's presence, or -1 within a list. */
    public List<Integer> presenceParts() {
        return presenceOfLeaf.stream()
                .map(presence -> presence == NONE ? NONE : leaves.size() + presence)
                .toList();
    }

    private void add(DataType type, LeafPath path) {
        if (!isNested(type)) {
            leaves.add(new Part(path, type));
            presenceOfLeaf.add(NONE);
        } else if (type instanceof ArrayType array) {
            add(array.elementType(), path.then(Step.ELEMENT));
        } else if (type instanceof MapType map) {
            add(map.keyType(), path.then(Step.KEY));
            add(map.valueType(), path.then(Step.VALUE));
        } else {
            addStruct((StructType) type, path);
        }
    }

    private void addStruct(StructType struct, LeafPath path) {
        int presence = presences.size();
        List<Integer> ownLeaves = new ArrayList<>();
        for (StructField field : struct.fields()) {
            if (!isNested(field.dataType()) && !path.isRepeated()) {
                ownLeaves.add(leaves.size());
            }
            add(field.dataType(), path.then(Step.field(field.name())));
        }
        if (!ownLeaves.isEmpty() && presences.size() == presence) {
            presences.add(new Part(path.presence(), DataTypes.IntegerType));
        }
        ownLeaves.forEach(leaf -> presenceOfLeaf.set(leaf, presence));
    }
}
