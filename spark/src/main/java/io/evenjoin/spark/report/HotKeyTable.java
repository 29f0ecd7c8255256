package io.evenjoin.spark.report;

import static io.evenjoin.core.report.Units.count;

import io.evenjoin.core.report.HotKey;
import java.util.List;

/** Formats the heaviest hot keys as a text table. */
public final class HotKeyTable {
    private static final int MAX_KEYS = 10;
    private static final String ROW = "%n  %-28s %14s %14s %24s  %s";

    private HotKeyTable() {}

    public static String of(List<HotKey> keys) {
        if (keys.isEmpty()) {
            return "No key is hot.";
        }
        StringBuilder table = new StringBuilder(ROW.formatted("hot key", "left rows", "right rows", "pairs", "path"));
        keys.stream().limit(MAX_KEYS).map(HotKeyTable::row).forEach(table::append);
        if (keys.size() > MAX_KEYS) {
            table.append("%n  and %s more".formatted(count(keys.size() - MAX_KEYS)));
        }
        return table.toString();
    }

    public static String route(HotKey key) {
        String grid = key.leftChunks() + " x " + key.rightChunks() + " tiles";
        return switch (key.path()) {
            case HOT_IN_BOTH -> "hot in both: " + grid;
            case HOT_IN_ONE -> "hot in one: " + (key.broadcast() ? "broadcast" : grid);
            case COLD -> "cold";
        };
    }

    private static String row(HotKey key) {
        String printable = key.value().replaceAll("\\p{Cc}", "?");
        return ROW.formatted(printable, count(key.leftRows()), count(key.rightRows()), count(key.pairs()), route(key));
    }
}
