package io.evenjoin.spark.shim;

import java.util.Optional;
import org.apache.spark.internal.config.ConfigEntry;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.optimizer.NormalizeFloatingNumbers$;
import org.apache.spark.sql.errors.QueryExecutionErrors;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.DecimalType$;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StructType;
import scala.collection.immutable.Seq;

/**
 * Rules of Catalyst that Spark keeps private. A copy of them could drift from Spark's, and we must give Spark's
 * answers.
 */
public final class CatalystRules {
    private CatalystRules() {}

    /** Makes all NaNs one value, and likewise 0.0 and -0.0, as Spark does to the keys of its own joins. */
    public static Expression normalizeFloats(Expression key) {
        return NormalizeFloatingNumbers$.MODULE$.normalize(key);
    }

    /** The schema with every field nullable at every depth, as Spark reads and writes files. */
    public static StructType asNullable(StructType schema) {
        return schema.asNullable();
    }

    /** The decimal type that Spark widens an exact number to. Nothing for any other type. */
    public static Optional<DecimalType> asDecimal(DataType type) {
        if (type instanceof DecimalType decimal) {
            return Optional.of(decimal);
        }
        return type instanceof IntegralType ? Optional.of(DecimalType$.MODULE$.forType(type)) : Optional.empty();
    }

    /** The names of the setting for the calendar of written dates. On Spark 3.5 it has an older one too. */
    public static Seq<String> dateRebaseKeys() {
        return keysOf(SQLConf.PARQUET_REBASE_MODE_IN_WRITE());
    }

    /** Likewise, for INT96 timestamps. */
    public static Seq<String> int96RebaseKeys() {
        return keysOf(SQLConf.PARQUET_INT96_REBASE_MODE_IN_WRITE());
    }

    public static String dateRebaseMode(SQLConf settings) {
        return String.valueOf(settings.getConf(SQLConf.PARQUET_REBASE_MODE_IN_WRITE()));
    }

    public static String int96RebaseMode(SQLConf settings) {
        return String.valueOf(settings.getConf(SQLConf.PARQUET_INT96_REBASE_MODE_IN_WRITE()));
    }

    private static Seq<String> keysOf(ConfigEntry<?> setting) {
        return setting.alternatives().$colon$colon(setting.key());
    }

    public static boolean isDatetime(DataType type) {
        return type instanceof DatetimeType;
    }

    /** Spark's own error for a target row of MERGE that matches twice. */
    public static RuntimeException mergeCardinalityViolation() {
        return QueryExecutionErrors.mergeCardinalityViolationError();
    }
}
