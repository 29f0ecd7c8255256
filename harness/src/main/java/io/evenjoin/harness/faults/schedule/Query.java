package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.SubmitMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** The joins that clients submit: each as the command line takes it, and as the reference does. */
public enum Query {
    INNER("inner", "", ""),
    LEFT("left", "", ""),
    RIGHT("right", "", ""),
    FULL("full", "", ""),
    SEMI("semi", "", ""),
    ANTI("anti", "", ""),
    LEFT_IN_WINDOW("left", Query.WINDOW, ""),
    FULL_IN_WINDOW("full", Query.WINDOW, ""),
    ANTI_IN_WINDOW("anti", Query.WINDOW, ""),
    FULL_RARELY_MATCHING("full", Query.RARELY, ""),
    FULL_PACKED("full", "", "--packed --conf=spark.evenjoin.minPackedPairs=1000"),
    FULL_UNPROFILED("full", "", Query.UNPROFILED),
    RIGHT_RARELY_MATCHING_UNPROFILED("right", Query.RARELY, Query.UNPROFILED),
    FULL_WITHOUT_PLACEHOLDER("full", "", "--never-match " + Query.PLACEHOLDER),
    FULL_FAR_TOO_LARGE("full", "", "--max-output-rows 1000"),
    /** Rows that are made twice after a fault must count once, and those that were lost with a worker must count. */
    RIGHT_IN_WINDOW_AT_LIMIT("right", Query.WINDOW, "--max-output-rows ALL"),
    INNER_IN_WINDOW_ONE_OVER_LIMIT("inner", Query.WINDOW, "--max-output-rows ALL_BUT_ONE"),
    /** Its buckets are too large for memory too. Only {@link Scenario#SECOND_ROUND} draws it. */
    FULL_SPILLING(
            "full",
            "",
            Query.UNPROFILED + " --conf=spark.evenjoin.maxBuckets=1 --conf=spark.evenjoin.taskMemoryBytes=1048576"),
    /** Only {@link Scenario#AS_OF} draws these. */
    LEFT_AS_OF("left", "", Query.AS_OF),
    INNER_AS_OF_IN_WINDOW("inner", Query.WINDOW, Query.AS_OF),
    INNER_AS_OF_UNPROFILED("inner", "", Query.AS_OF + " " + Query.UNPROFILED);

    private static final String AS_OF = "--asof=right.shown_at<=left.clicked_at";

    /** Of impressions at the same time, the one with the greatest id counts. */
    private static final String NEAREST = """
        SELECT l.*, r.* RENAME (device_id AS device_id_right) FROM clicks l ASOF %s JOIN
          (FROM impressions QUALIFY row_number() OVER (PARTITION BY device_id, shown_at ORDER BY impression_id DESC) = 1) r
        ON l.device_id = r.device_id AND l.clicked_at >= r.shown_at WHERE %s""";

    private static final String PLACEHOLDER = "unknown-device";

    private static final String WINDOW =
            "left.clicked_at BETWEEN right.shown_at AND right.shown_at + INTERVAL 3 SECOND";
    /** No range bounds this condition, so a hot row's padding depends on all of its tiles. */
    private static final String RARELY = "(left.click_id + right.impression_id) % 1000 = 0";
    /** The profile sees nothing, so the heavy keys need a second round. */
    private static final String UNPROFILED = "--conf=spark.evenjoin.sampleStride=100000000";

    private final String how;
    private final String where;
    private final String flags;

    Query(String how, String where, String flags) {
        this.how = how;
        this.where = where;
        this.flags = flags;
    }

    static List<Query> withSecondRound() {
        return Stream.of(values())
                .filter(query -> query.flags.equals(UNPROFILED))
                .toList();
    }

    boolean isAsOf() {
        return flags.contains(AS_OF);
    }

    /** A table is never packed, and the lines of a batch have no settings of their own. */
    public boolean suits(SubmitMode mode) {
        return switch (mode) {
            case FOLDER, EMBEDDED -> true;
            case TABLE -> this != FULL_PACKED;
            case BATCH -> !flags.contains("--conf");
            case SQL_WRITE, SQL_PARTITIONED_WRITE -> EnumSet.range(INNER, FULL).contains(this);
            case REPORT -> this == INNER || this == FULL || this == FULL_PACKED;
        };
    }

    public List<String> options(long trueRows) {
        List<String> options = new ArrayList<>(List.of("--on", "device_id", "--how", how));
        if (!where.isEmpty()) {
            options.addAll(List.of("--where", where));
        }
        if (!flags.isEmpty()) {
            String limited = flags.replace("ALL_BUT_ONE", "" + (trueRows - 1)).replace("ALL", "" + trueRows);
            options.addAll(List.of(limited.split(" ")));
        }
        return options;
    }

    public String how() {
        return how;
    }

    public String referenceSql() {
        boolean leftOnly = how.equals("semi") || how.equals("anti");
        String condition = flags.contains(PLACEHOLDER) ? "l.device_id <> '" + PLACEHOLDER + "'" : where;
        String on =
                condition.isEmpty() ? "true" : condition.replace("left.", "l.").replace("right.", "r.");
        if (isAsOf()) {
            return NEAREST.formatted(how, on);
        }
        return "SELECT l.* %s FROM clicks l %s JOIN impressions r ON l.device_id = r.device_id AND %s"
                .formatted(leftOnly ? "" : ", r.* RENAME (device_id AS device_id_right)", how, on);
    }
}
