package io.evenjoin.cli.table;

import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;

/** A column's values, where an option or a folder's name spells them. */
public final class ValueParser {
    private ValueParser() {}

    /** In Spark's inner form. Empty if the type has no such value. */
    public static Optional<Object> parse(String text, DataType type) {
        Option<String> zone = Option.apply(SQLConf.get().sessionLocalTimeZone());
        Cast cast = new Cast(Literal.create(text, DataTypes.StringType), type, zone, EvalMode.TRY());
        return cast.checkInputDataTypes().isSuccess() ? Optional.ofNullable(cast.eval(null)) : Optional.empty();
    }
}
