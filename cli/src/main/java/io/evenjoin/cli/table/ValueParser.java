package io.evenjoin.cli.table;

import java.util.Optional;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.EvalMode;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;

/** Parses a column's value from the text of an option or of a partition folder's name. */
public final class ValueParser {
    private ValueParser() {}

    /** The value in Catalyst's internal form, or empty if the text is not a value of the type. */
    public static Optional<Object> parse(String text, DataType type) {
        Option<String> zone = Option.apply(SQLConf.get().sessionLocalTimeZone());
        Cast cast = new Cast(Literal.create(text, DataTypes.StringType), type, zone, EvalMode.TRY());
        return cast.checkInputDataTypes().isSuccess() ? Optional.ofNullable(cast.eval(null)) : Optional.empty();
    }
}
