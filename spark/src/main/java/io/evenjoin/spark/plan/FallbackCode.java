package io.evenjoin.spark.plan;

/** The kinds of {@link Fallback}. Plans show their names, which are stable. A test generates docs/fallbacks.md from them. */
public enum FallbackCode {
    HINT("The join has `NO_EVENJOIN` or one of Spark's join hints.", "Remove the hint."),
    MODE_NEVER("`spark.evenjoin.mode` is `never`.", "Unset it, or add the hint `EVENJOIN`."),

    SMALL_JOIN("The sides have under `spark.evenjoin.minJoinBytes` together.", "Nothing is needed."),
    BROADCAST(
            "A side is small enough for Spark to broadcast, and nothing shows a large product.",
            "If a key does have a large product, add the hint `EVENJOIN`."),
    NO_SKEW(
            "The join does not feed evenjoin's write, and nothing shows a skewed key or a large product.",
            "If the evidence has missed a key, add the hint `EVENJOIN`."),
    UNDER_LIMIT(
            "Spark can stop early under a `LIMIT`, `show()`, `isEmpty` or an uncorrelated `EXISTS`.",
            "Add the hint `EVENJOIN` if the join is slow all the same."),
    KEY_PARTITIONING(
            "Spark can save a shuffle, because a side is bucketed by the key or a later operator groups by it.",
            "Add the hint `EVENJOIN` if a key is hot."),
    ALREADY_EXCHANGED(
            "Adaptive execution has planned the join again, after Spark had shuffled or broadcast a side.",
            "The first plan, which `EXPLAIN` shows, has the first reason."),
    ROW_POSITIONS(
            "Spark would broadcast the join, and a later value depends on its rows' positions, as `rand`, `uuid`, generated ids,"
                    + " samples, `zipWithIndex`, the default index of the pandas API and a window over all rows do.",
            "Add the hint `EVENJOIN` if queries of different columns need not agree on those values."),
    SKIPPED_ERRORS(
            "A cast, a division or a UDF might fail on a row that Spark's plan never evaluates: under a limit, under a merge"
                    + " join on the same key, or in a column of a broadcast join's large side.",
            "Use `try_cast` or `try_divide`, or add the hint `EVENJOIN`."),

    BAD_VALUE(
            "An expression has failed on a value that Spark might skip, so Spark's join has taken over.",
            "Use `try_cast` or `try_divide`, or filter the value out."),
    NO_EQUALITY("The join has no equality between its sides.", "Add one, such as that of a day or a region."),
    JOIN_TYPE(
            "evenjoin has no such join: a streaming one, a scalar subquery without an aggregate, an `IN` or `EXISTS` under"
                    + " `OR`, or one that must keep a row's matches in one task.",
            "Write it as an inner, outer, semi or anti join of batches."),
    CONDITION(
            "The condition is not deterministic, or that of a semi or anti join calls a UDF.",
            "Compute the value as a column before the join."),
    SHARED_SIDE(
            "The query uses a side twice that may come out differently, and Spark would broadcast it, the join has no key, or another extension may shuffle it.",
            "Write that side as Parquet first."),
    PICKED_TWICE(
            "The query has a `first`, `row_number`, `LIMIT` or the like over the join twice, with different columns or rows, and cannot"
                    + " compute it once. Both must get their rows in one order.",
            "Write that part as Parquet first, or cache it."),
    SPECIAL_SIDE(
            "A side is under `observe` or runs as a barrier stage, or the sides ask for different resource profiles.",
            "Write that side as Parquet first."),
    RANDOM_SPLIT("`randomSplit` needs the same partitions from each run.", "Write the join's result, and split that."),
    INPUT_FILE_NAME(
            "An operator above the join calls `input_file_name()` or a related function.",
            "Call the function before the join."),
    SEVERAL_WRITES(
            "The statement has several writes, as `FROM ... INSERT ... INSERT ...` does.",
            "Use one statement for each write."),
    KRYO_REGISTRATION("The serializer is Kryo with `spark.kryo.registrationRequired`.", "Turn that setting off."),

    OPERATOR(
            "An operator after the join cannot feed evenjoin's writer: `observe`, a typed operator such as `map`, or a function"
                    + " over partitions or groups such as `mapInPandas`. With `spark.evenjoin.wholeStatements=false`, any"
                    + " operator of Spark's has that effect.",
            "Write the join's result, and run the operator on that."),
    OWN_WRITER(
            "The target has its own writer and commit, as JDBC and a Hive table's SerDe do. Spark also uses the SerDe for"
                    + " `CREATE TABLE ... AS` of a partitioned Hive table.",
            "For such a Hive table, create it first, and insert into it."),
    FILE_FORMAT(
            "The files are not Parquet. A format that is not Spark's own also keeps Spark's commit.", "Write Parquet."),
    FILE_OPTIONS(
            "An option or setting shapes the files in a way that evenjoin's writer lacks, such as gzip, encryption, the old"
                    + " calendar or timestamps in milliseconds.",
            "Remove the option that the plan names."),
    FILE_LAYOUT(
            "The write asks for buckets, a table's sort order, or a shuffle of the table format's.",
            "Remove that request if the readers do not need it."),
    COLUMNS(
            "A column has a type, a field id or a collated map key that evenjoin's writer lacks, or two have one name.",
            "Cast or rename the column."),
    TABLE_FEATURE(
            "The table uses a feature, or the format has a release, that evenjoin does not know.",
            "See [the supported tables](table-formats.md)."),
    TARGET(
            "evenjoin cannot commit to that place. Examples are a partition with a location of its own, a symbolic link, a"
                    + " local partition on another device, a committer of the site's own, and on an object store the"
                    + " query's own input or any files that Spark writes.",
            "Write to a plain folder, or to a table format."),
    NOTHING_TO_WRITE("The save mode ignores or refuses a target that exists.", "Nothing is needed."),
    DROPS_FIRST(
            "Spark drops the old table before `saveAsTable` writes the new one.",
            "Use `INSERT OVERWRITE`, which keeps the old rows until the commit.");

    private final String meaning;
    private final String remedy;

    FallbackCode(String meaning, String remedy) {
        this.meaning = meaning;
        this.remedy = remedy;
    }

    public Fallback because(String why) {
        return new Fallback(this, why);
    }

    public String meaning() {
        return meaning;
    }

    public String remedy() {
        return remedy;
    }
}
