package io.evenjoin.storage.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;

/** A footer's schema as a tree. The footer lists its nodes depth first, each with the number of its children. */
final class SchemaTree {
    private final List<SchemaElement> elements;

    /** For each node, the index after its last descendant, and the number of leaves before it. */
    private final int[] ends;

    private final int[] leavesBefore;

    SchemaTree(List<SchemaElement> elements) {
        this.elements = elements;
        ends = new int[elements.size()];
        leavesBefore = new int[elements.size()];
        for (int node = ends.length - 1; node > 0; node--) {
            int end = node + 1;
            for (int child = 0; child < elements.get(node).getNum_children(); child++) {
                MalformedFileException.check(end < ends.length, "its schema ends within a group");
                end = ends[end];
            }
            ends[node] = end;
        }
        for (int node = 2; node < ends.length; node++) {
            leavesBefore[node] =
                    leavesBefore[node - 1] + (elements.get(node - 1).isSetType() ? 1 : 0);
        }
    }

    Node node(int index) {
        return new Node(index);
    }

    final class Node {
        private final int index;

        private Node(int index) {
            this.index = index;
        }

        SchemaElement element() {
            return elements.get(index);
        }

        String name() {
            return element().getName();
        }

        /** The index of its first column chunk in each row group. */
        int chunkIndex() {
            return leavesBefore[index];
        }

        boolean isLeaf() {
            return element().isSetType() && element().getNum_children() == 0;
        }

        boolean is(FieldRepetitionType repetition) {
            return element().getRepetition_type() == repetition;
        }

        /** Whether it is a group without an annotation. */
        boolean isStruct() {
            return !element().isSetType()
                    && !element().isSetConverted_type()
                    && !element().isSetLogicalType();
        }

        boolean isList() {
            SchemaElement group = element();
            return !group.isSetType()
                    && (group.isSetConverted_type()
                            ? group.getConverted_type() == ConvertedType.LIST
                            : group.isSetLogicalType() && group.getLogicalType().isSetLIST());
        }

        /** Old writers put MAP_KEY_VALUE on a map itself, or on the group of its entries. */
        boolean isMap() {
            SchemaElement group = element();
            return !group.isSetType()
                    && (group.isSetConverted_type()
                            ? group.getConverted_type() == ConvertedType.MAP
                                    || group.getConverted_type() == ConvertedType.MAP_KEY_VALUE
                            : group.isSetLogicalType() && group.getLogicalType().isSetMAP());
        }

        List<Node> children() {
            List<Node> children = new ArrayList<>();
            for (int child = index + 1; child < ends[index]; child = ends[child]) {
                children.add(new Node(child));
            }
            return children;
        }

        /** Empty too if several names differ only in case: Spark's reader knows the session's rules. */
        Optional<Node> child(String name) {
            String lowerCase = name.toLowerCase(Locale.ROOT);
            List<Node> matches = children().stream()
                    .filter(child -> child.name().toLowerCase(Locale.ROOT).equals(lowerCase))
                    .toList();
            return matches.stream()
                    .filter(child -> matches.size() == 1 && child.name().equals(name))
                    .findAny();
        }
    }
}
