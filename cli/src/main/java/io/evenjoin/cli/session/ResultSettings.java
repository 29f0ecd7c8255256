package io.evenjoin.cli.session;

import static java.util.stream.Collectors.joining;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import io.evenjoin.spark.write.FixedTime;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/**
 * The Spark settings that may change a result, such as ANSI mode or how old dates are read. The manifest records them.
 * Spark has hundreds, so each counts unless it is known to affect only speed.
 */
public final class ResultSettings {
    private static final Pattern ONLY_SPEED =
            Pattern.compile("spark\\.sql\\.(adaptive|shuffle|codegen|execution|optimizer"
                    + "|cbo|join|ui|autoBroadcast|broadcast|inMemory|statistics|extendedExplain|sources\\.parallel"
                    + "|files\\.(max|min|open)|parquet\\.(enable|columnarReader|filterPushdown)).*");

    /** These say how the site's files were written, or what must be kept secret. */
    private static final Pattern FACTS_OF_A_SITE = Pattern.compile(
            "spark\\.sql\\.(redaction\\..*|.*(RebaseModeInRead|int96TimestampConversion|binaryAsString))");

    /** The setting that lists those of the site's which a batch keeps for its statements. */
    static final String FOR_STATEMENTS = "evenjoin.settingsForStatements";

    private ResultSettings() {}

    /** One of the site's settings that the application has, and that its {@code join} lines do without. */
    public static Optional<String> onlyForStatements(SparkSession spark) {
        return forStatements(spark).findFirst();
    }

    /** The session in which a {@code join} has the same meaning as at any other site. */
    public static SparkSession forJoin(SparkSession spark) {
        if (onlyForStatements(spark).isEmpty()) {
            return spark;
        }
        SparkSession own = spark.newSession();
        // A new session has only the application's settings, and the batch has set its time since.
        Optional.ofNullable(spark.conf().get(FixedTime.Key(), null))
                .ifPresent(time -> own.conf().set(FixedTime.Key(), time));
        forStatements(spark).forEach(key -> {
            own.conf().unset(key);
            Optional.ofNullable(SparkSettings.EVERYWHERE.get(key))
                    .ifPresent(value -> own.conf().set(key, value));
        });
        SparkSession.setActiveSession(own);
        return own;
    }

    private static Stream<String> forStatements(SparkSession spark) {
        return Stream.of(spark.conf().get(FOR_STATEMENTS, "").split(",", -1))
                .filter(key -> spark.conf().isModifiable(key))
                .filter(key -> !spark.conf().get(key).equalsIgnoreCase(defaultOf(key)));
    }

    /** Whether a setting of the site's is left out for a join, whose meaning only its options may change. */
    static boolean isOnlyForTheUser(String key) {
        return key.startsWith("spark.sql.")
                && !ONLY_SPEED.matcher(key).matches()
                && !FACTS_OF_A_SITE.matcher(key).matches();
    }

    /**
     * The settings that differ from their defaults, as {@code KEY=VALUE}. The manifest records the time zone
     * separately.
     */
    public static String of(SparkSession spark) {
        Map<String, String> settings = new TreeMap<>(asJava(spark.conf().getAll()));
        // Only Spark's own settings are modifiable, so this drops secrets such as a catalog's password.
        settings.keySet()
                .removeIf(key -> !key.startsWith("spark.sql.") || !spark.conf().isModifiable(key));
        settings.keySet().removeIf(ONLY_SPEED.asMatchPredicate());
        settings.remove(SparkSettings.TIME_ZONE);
        settings.entrySet().removeIf(setting -> setting.getValue().equalsIgnoreCase(defaultOf(setting.getKey())));
        // The environment can change this default.
        if (!spark.sessionState().conf().ansiEnabled()) {
            settings.put("spark.sql.ansi.enabled", "false");
        }
        return settings.entrySet().stream().map(Map.Entry::toString).collect(joining(" "));
    }

    private static String defaultOf(String key) {
        return SparkSettings.EVERYWHERE.getOrDefault(key, new SQLConf().getConfString(key));
    }
}
