package io.evenjoin.storage.nested;

import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;

/**
 * The way from a top-level column to a place in its type. Its levels are those of the result's schema, in which all but
 * a map's key is optional. So they are the same for every input file, however that spells the type.
 *
 * @param isPresence whether it ends at a struct outside any list, and not at a leaf. Its column then holds the struct's
 *     definition level: how many of the structs on the way are not null.
 */
public record LeafPath(List<Step> steps, boolean isPresence) implements Serializable {
    public static final LeafPath TOP = new LeafPath(List.of(), false);

    /** @param name empty unless the step leads to a struct's field */
    public record Step(Kind kind, String name) implements Serializable {
        public static final Step ELEMENT = new Step(Kind.ELEMENT, "");
        public static final Step KEY = new Step(Kind.KEY, "");
        public static final Step VALUE = new Step(Kind.VALUE, "");

        public static Step field(String name) {
            return new Step(Kind.FIELD, name);
        }
    }

    public enum Kind {
        FIELD(0, 1),
        ELEMENT(1, 2),
        KEY(1, 1),
        VALUE(1, 2);

        private final int repetitions;
        private final int definitions;

        Kind(int repetitions, int definitions) {
            this.repetitions = repetitions;
            this.definitions = definitions;
        }
    }

    public LeafPath then(Step step) {
        return new LeafPath(Stream.concat(steps.stream(), Stream.of(step)).toList(), false);
    }

    public LeafPath presence() {
        return new LeafPath(steps, true);
    }

    public boolean isRepeated() {
        return maxRepetition() > 0;
    }

    public int maxRepetition() {
        return steps.stream().mapToInt(step -> step.kind.repetitions).sum();
    }

    public int maxDefinition() {
        return 1 + steps.stream().mapToInt(step -> step.kind.definitions).sum();
    }
}
