package io.evenjoin.spark.property;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Two random tables in Parquet. Their columns start with {@code l_} and {@code r_}: an id, a time, a small number
 * {@code v}, a double {@code x}, the parts of the key, and the payloads.
 */
record Tables(Path folder, List<KeyType> key, Both<Recipe> recipes) {
    /** The number of a row's key, from an even {@code u} in [0, 1) and a {@code cold} number that few rows share. */
    private static final String COLD = "cold";

    private static final String ZIPF = "bigint(pow(300, u)) - 1";
    private static final String PLACEHOLDER = "IF(u < 0.8, 0, cold)";
    private static final String FEW_PARTNERS = "IF(id % 50 = 1, 0, cold)";
    private static final String FEW_KEYS = "IF(u < 0.4, cold % 3, cold)";

    record Recipe(int rows, int files, String skew, String order, List<Payload> payloads, long salt) {}

    static Tables of(Path folder, Dice dice) {
        List<KeyType> key = Stream.generate(() -> dice.pick(KeyType.values()))
                .limit(dice.pick(1, 1, 2, 3))
                .toList();
        Both<String> any = Both.of(side -> dice.pick(COLD, ZIPF, ZIPF, PLACEHOLDER, FEW_KEYS, FEW_KEYS));
        Both<String> skews =
                dice.pick(any, any, any, new Both<>(PLACEHOLDER, FEW_PARTNERS), new Both<>(FEW_PARTNERS, PLACEHOLDER));
        Both<List<Payload>> payloads = Both.of(side -> Stream.generate(() -> dice.pick(Payload.values()))
                .limit(dice.pick(0, 2, 5, 8))
                .distinct()
                .toList());
        boolean fat = payloads.left().contains(Payload.FAT) || payloads.right().contains(Payload.FAT);
        return new Tables(
                folder,
                key,
                Both.of(side -> new Recipe(
                        fat ? 25 : dice.oneIn(12) ? dice.pick(0, 1) : dice.pick(100, 300, 300),
                        dice.pick(1, 2, 5),
                        skews.on(side),
                        dice.pick("id", "k", "time"),
                        payloads.on(side),
                        dice.number())));
    }

    static Tables withOneHotKey(Path folder) {
        return new Tables(
                folder,
                List.of(KeyType.TEXT),
                Both.of(side -> new Recipe(200, 2, PLACEHOLDER, "id", List.of(Payload.TEXT), side.ordinal())));
    }

    /** A skewed table, large enough for dictionaries in batches of 16, beside a tiny one whose keys are mostly unique. */
    static Tables withSmallSide(Path folder, Side small, Dice dice) {
        List<KeyType> key = List.of(dice.pick(KeyType.values()));
        return new Tables(
                folder,
                key,
                Both.of(side -> new Recipe(
                        side == small ? dice.pick(1, 6, 10) : 4200,
                        dice.pick(1, 2, 5),
                        side == small ? "id" : dice.pick(COLD, ZIPF, PLACEHOLDER),
                        dice.pick("id", "k", "time"),
                        Stream.generate(() -> dice.pick(Payload.values()))
                                .filter(payload -> payload != Payload.FAT)
                                .limit(side == small ? 1 : 3)
                                .distinct()
                                .toList(),
                        dice.number())));
    }

    Tables writtenBy(SparkSession spark) {
        for (Side side : Side.values()) {
            rows(spark, side).write().parquet(path(side));
        }
        return this;
    }

    String path(Side side) {
        return folder.resolve(side.of("l", "r")).toString();
    }

    private Dataset<Row> rows(SparkSession spark, Side side) {
        Recipe recipe = recipes.on(side);
        String prefix = side.of(" AS l_", " AS r_");
        List<String> columns = new ArrayList<>(List.of("id" + prefix + "id"));
        columns.add(orNull("CAST(timestamp_seconds(time) AS TIMESTAMP_NTZ)", -1) + prefix + "time");
        columns.add(orNull("int(pmod(n, 100))", -2) + prefix + "v");
        columns.add(orNull(Payload.DOUBLE.sql(), -3) + prefix + "x");
        for (int part = 0; part < key.size(); part++) {
            columns.add(orNull(key.get(part).sql(side), part) + prefix + "k" + part);
        }
        for (Payload payload : recipe.payloads()) {
            columns.add(orNull(payload.sql(), 10 + payload.ordinal()) + prefix + "c" + payload.ordinal());
        }
        return spark.range(0, recipe.rows(), 1, recipe.files())
                .selectExpr("id", "xxhash64(id, " + recipe.salt() + ") AS n")
                .selectExpr(
                        "*",
                        "pmod(n, 9973) / 9973 AS u",
                        "3 + pmod(shiftright(n, 16), 250) AS cold",
                        "pmod(shiftright(n, 32), 600) AS time")
                .selectExpr("*", "bigint(" + recipe.skew() + ") AS k")
                .sortWithinPartitions(recipe.order())
                .selectExpr(columns.toArray(String[]::new));
    }

    private static String orNull(String value, int column) {
        return "IF(pmod(xxhash64(n, %d), 12) = 0, NULL, %s)".formatted(column, value);
    }
}
