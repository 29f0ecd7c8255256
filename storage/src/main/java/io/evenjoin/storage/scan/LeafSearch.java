package io.evenjoin.storage.scan;

import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;
import static org.apache.parquet.format.FieldRepetitionType.REQUIRED;

import io.evenjoin.storage.nested.LeafPath;
import io.evenjoin.storage.nested.LeafPath.Step;
import io.evenjoin.storage.scan.SchemaTree.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Follows a {@link LeafPath} through one file's schema. It knows these spellings, and leaves any other to Spark's reader.
 *
 * <pre>
 *   struct   group { fields }
 *   list     group (LIST) { repeated group { element } }
 *            group (LIST) { repeated element }                 two levels, by the rules of Parquet's specification
 *            repeated element                                  as a field, which is how Protocol Buffers have it
 *   map      group (MAP) { repeated group { required key; value } }
 * </pre>
 */
final class LeafSearch {
    private final List<String> names = new ArrayList<>();

    /** For each definition level of the result, the least level in the file that reaches it. */
    private final List<Integer> thresholds = new ArrayList<>();

    /** For each list on the way, the least level in the file at which it has an element. */
    private final List<Integer> lists = new ArrayList<>();

    private Node node;
    private int level;

    /** Whether the node is a repeated field, and stands for the list and not yet for its element. */
    private boolean atBareList;

    private LeafSearch() {}

    /** @param cost of reading a leaf. A struct's presence is read from its cheapest. */
    static Optional<StoredLeaf> find(Node top, ScanColumn column, ToLongFunction<Node> cost) {
        LeafPath path = column.path();
        LeafSearch search = new LeafSearch();
        boolean found = search.enterField(top);
        for (Step step : path.steps()) {
            found = found && search.take(step);
        }
        found = found && (path.isPresence() ? search.enterCheapestLeaf(cost) : search.isAtLeaf());
        return found ? search.result(column) : Optional.empty();
    }

    private Optional<StoredLeaf> result(ScanColumn column) {
        return (column.path().isPresence() ? Optional.of(Conversion.NONE) : column.conversionFrom(node.element()))
                .map(conversion ->
                        new StoredLeaf(column, conversion, node, names, reached(thresholds), reached(lists)));
    }

    /** For each of the file's levels, how many of these it reaches. */
    private int[] reached(List<Integer> levels) {
        return IntStream.rangeClosed(0, level)
                .map(stored ->
                        (int) levels.stream().filter(least -> least <= stored).count())
                .toArray();
    }

    private boolean take(Step step) {
        return switch (step.kind()) {
            case FIELD ->
                isAtStruct() && node.child(step.name()).map(this::enterField).orElse(false);
            case ELEMENT -> enterElement();
            case KEY -> enterMapEntry() && enter(node.children().get(0));
            case VALUE -> enterMapEntry() && enterValue(node.children().get(1));
        };
    }

    private boolean isAtLeaf() {
        return !atBareList && node.isLeaf();
    }

    private boolean isAtStruct() {
        return !atBareList && node.isStruct();
    }

    private boolean enterCheapestLeaf(ToLongFunction<Node> cost) {
        return isAtStruct()
                && node.children().stream()
                        .filter(child -> child.isLeaf() && !child.is(REPEATED))
                        .min(Comparator.comparingLong(cost))
                        .map(this::enter)
                        .orElse(false);
    }

    private boolean enterField(Node field) {
        if (!field.is(REPEATED)) {
            return enterValue(field);
        }
        node = field;
        atBareList = true;
        thresholds.add(level);
        return field.isLeaf() || field.isStruct();
    }

    private boolean enterElement() {
        if (atBareList) {
            atBareList = false;
            enterRepeatedElement(node);
            return true;
        }
        if (!node.isList() || !hasOneRepeatedChild()) {
            return false;
        }
        Node repeated = node.children().get(0);
        List<Node> fields = repeated.children();
        if (fields.size() != 1
                || repeated.name().equals("array")
                || repeated.name().equals(node.name() + "_tuple")) {
            enterRepeatedElement(repeated);
            return true;
        }
        enterRepeated(repeated);
        return repeated.isStruct() && enterValue(fields.get(0));
    }

    private boolean enterMapEntry() {
        if (atBareList || !node.isMap() || !hasOneRepeatedChild()) {
            return false;
        }
        enterRepeated(node.children().get(0));
        List<Node> fields = node.children();
        return (node.isStruct() || node.isMap())
                && fields.size() == 2
                && fields.get(0).is(REQUIRED);
    }

    private boolean hasOneRepeatedChild() {
        List<Node> children = node.children();
        return children.size() == 1 && children.get(0).is(REPEATED);
    }

    /** Such an element is never null. */
    private void enterRepeatedElement(Node element) {
        enterRepeated(element);
        thresholds.add(level);
    }

    private void enterRepeated(Node repeated) {
        moveTo(repeated);
        level++;
        lists.add(level);
        thresholds.add(level);
    }

    /** Enters a node that is optional in the result. */
    private boolean enterValue(Node value) {
        boolean entered = enter(value);
        thresholds.add(level);
        return entered;
    }

    /** False if the node is repeated. */
    private boolean enter(Node child) {
        moveTo(child);
        level += child.is(OPTIONAL) ? 1 : 0;
        return child.is(OPTIONAL) || child.is(REQUIRED);
    }

    private void moveTo(Node child) {
        node = child;
        names.add(child.name());
    }
}
