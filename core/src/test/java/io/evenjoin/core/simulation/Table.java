package io.evenjoin.core.simulation;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.batch.Volume;
import io.evenjoin.core.task.Split;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One side of a simulated join, in the files that its mappers read. */
record Table(Recipe recipe, List<List<Row>> files) {
    private static final double NARROW_ROW_BYTES = 70;

    enum Order {
        SCATTERED,
        BY_KEY,
        BY_TIME
    }

    /** @param collisions how many different keys share each routing hash */
    record Recipe(int rows, int files, Skew skew, Times times, Order order, int collisions) {}

    static Table of(Recipe recipe, Random random) {
        List<Row> rows = new ArrayList<>();
        for (int id = 0; id < recipe.rows(); id++) {
            Long key = recipe.skew().draw(random, recipe.rows());
            long collider = key == null ? 0 : Row.colliderOf(key, recipe.collisions());
            long time = recipe.times().draw(random);
            rows.add(new Row(key, collider, id, time, recipe.times().end(time, random)));
        }
        rows.sort(
                switch (recipe.order()) {
                    case SCATTERED -> Comparator.comparing(Row::id);
                    case BY_KEY -> Comparator.comparing(Row::key, Comparator.nullsLast(Long::compare));
                    case BY_TIME -> Comparator.comparing(Row::time);
                });
        return new Table(
                recipe,
                IntStream.range(0, recipe.files())
                        .mapToObj(file -> rows.subList(start(recipe, file), start(recipe, file + 1)))
                        .toList());
    }

    List<Row> rows() {
        return files.stream().flatMap(List::stream).toList();
    }

    /**
     * Divides rows into files as the scan divides a table: none has more than its part of both the rows and the bytes.
     */
    static Table evenlySplit(List<Row> rows, int count) {
        List<List<Row>> files =
                Stream.<List<Row>>generate(ArrayList::new).limit(count).toList();
        double bytes = bytes(rows);
        double before = 0;
        for (Row row : rows) {
            files.get((int) Math.min(count - 1, before * count)).add(row);
            before += (1.0 / rows.size() + bytes(List.of(row)) / bytes) / 2;
        }
        return new Table(null, files);
    }

    /** Returns the files as splits. If they are too few, the rows are divided anew, as the scan would. */
    List<Split> splits(int atLeast) {
        return (files.size() < atLeast ? evenlySplit(rows(), atLeast) : this)
                .files.stream().<Split>map(file -> new FileSplit(file)).toList();
    }

    record FileSplit(List<Row> rows) implements Split {
        @Override
        public Volume size() {
            return new Volume(rows.size(), bytes(rows));
        }

        @Override
        public List<String> locations() {
            return List.of();
        }
    }

    /** Estimates the bytes of rows, as a file's footer would. */
    static double bytes(List<Row> rows) {
        return rows.stream().mapToDouble(row -> NARROW_ROW_BYTES + row.width()).sum();
    }

    static Iterator<Batch> batches(List<Row> file, int batchRows) {
        return IntStream.iterate(0, from -> from < file.size(), from -> from + batchRows)
                .mapToObj(from -> Row.batch(file.subList(from, Math.min(from + batchRows, file.size()))))
                .iterator();
    }

    @Override
    public String toString() {
        return String.valueOf(recipe);
    }

    private static int start(Recipe recipe, int file) {
        return (int) ((long) recipe.rows() * file / recipe.files());
    }
}
