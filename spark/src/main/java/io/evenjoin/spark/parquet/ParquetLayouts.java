package io.evenjoin.spark.parquet;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.result.CopyPolicy;
import io.evenjoin.core.result.ResultColumn;
import io.evenjoin.spark.nested.NestedType;
import io.evenjoin.spark.rows.ValueEncoding;
import io.evenjoin.spark.settings.Setting;
import io.evenjoin.spark.shim.CatalystRules;
import io.evenjoin.storage.packed.PackedLayout;
import io.evenjoin.storage.parquet.ResultField;
import io.evenjoin.storage.parquet.ResultLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.parquet.hadoop.api.WriteSupport.WriteContext;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DayTimeIntervalType;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.types.UserDefinedType;
import org.apache.spark.sql.types.YearMonthIntervalType;

/**
 * Maps a result's schema to Parquet as Spark's writer would: the same types, and Spark's schema and
 * version in the footer.
 */
public final class ParquetLayouts {
    private static final Set<DataType> FLAT_TYPES = Set.of(
            DataTypes.BooleanType,
            DataTypes.ByteType,
            DataTypes.ShortType,
            DataTypes.IntegerType,
            DataTypes.LongType,
            DataTypes.FloatType,
            DataTypes.DoubleType,
            DataTypes.DateType,
            DataTypes.TimestampType,
            DataTypes.TimestampNTZType,
            DataTypes.BinaryType);

    private ParquetLayouts() {}

    /** The layout of a plain result. {@code columns} has one entry for each field of the schema. */
    public static ResultLayout of(StructType schema, List<ResultColumn> columns) {
        return of(schema, columns, List.of());
    }

    /** @param firstLeaves where those nested columns begin that the batches have as leaves */
    public static ResultLayout of(StructType schema, List<ResultColumn> columns, List<ResultColumn> firstLeaves) {
        StructField[] nullable = CatalystRules.asNullable(schema).fields();
        List<ResultField> fields = new ArrayList<>();
        for (int i = 0; i < nullable.length; i++) {
            DataType type = nullable[i].dataType();
            ResultColumn column = columns.get(i);
            if (isFlat(type) || ValueEncoding.of(type) == ValueEncoding.NANOS) {
                fields.add(new ResultField.Flat(column));
            } else if (firstLeaves.contains(column)) {
                fields.add(new ResultField.Leaves(column, new NestedType(type).presenceParts()));
            } else {
                fields.add(new ResultField.Shredded(column, new SparkShredder(nullable[i])));
            }
        }
        WriteContext context = SparkParquet.of(new StructType(nullable)).context();
        String copies = Setting.COPY_CHUNKS.choice(SQLConf.get(), "auto", "never", "always");
        ResultLayout layout = new ResultLayout(context.getSchema(), context.getExtraMetaData(), fields)
                .with(CopyPolicy.Mode.valueOf(copies.toUpperCase(Locale.ROOT)));
        boolean deltas = Boolean.parseBoolean(Setting.DELTA_ENCODINGS.choice(SQLConf.get(), "true", "false"));
        return deltas ? layout : layout.withVersion1Encodings();
    }

    /** The paths of the leaf columns in the files of a schema, in their order. */
    public static List<String[]> leafPaths(StructType schema) {
        return SparkParquet.of(schema).context().getSchema().getPaths();
    }

    public static PackedLayout packed(StructType schema, List<ResultColumn> columns, List<ResultColumn> firstLeaves) {
        if (Stream.of(schema.names()).anyMatch(PackedLayout.PRODUCT::equalsIgnoreCase)) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "A packed result needs the column name " + PackedLayout.PRODUCT + " for itself.",
                    "Leave that column out with --select.");
        }
        return new PackedLayout(
                of(schema, columns, firstLeaves), Both.of(side -> chunks(side, schema, columns, firstLeaves)));
    }

    private static ResultLayout chunks(
            Side side, StructType schema, List<ResultColumn> columns, List<ResultColumn> firstLeaves) {
        StructType own = new StructType();
        List<ResultColumn> sources = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            if (columns.get(i).side() == side) {
                own = own.add(schema.fields()[i]);
                sources.add(columns.get(i));
            }
        }
        sources.add(new ResultColumn(side.other(), 0));
        return of(own.add(PackedLayout.PRODUCT, DataTypes.LongType), sources, firstLeaves);
    }

    /** Whether Spark holds a value of this type just as Parquet stores it. A time of day, for one, changes its unit. */
    static boolean isFlat(DataType type) {
        if (type instanceof UserDefinedType<?> userDefined) {
            return isFlat(userDefined.sqlType());
        }
        return FLAT_TYPES.contains(type)
                || type instanceof StringType
                || type instanceof DecimalType
                || type instanceof YearMonthIntervalType
                || type instanceof DayTimeIntervalType;
    }
}
