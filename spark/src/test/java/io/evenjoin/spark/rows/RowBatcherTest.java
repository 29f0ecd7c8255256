package io.evenjoin.spark.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.batch.Batch;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.junit.jupiter.api.Test;

class RowBatcherTest {
    private static final StructType SCHEMA = StructType.fromDDL(
            "l bigint, i int, d decimal(18, 3), wide decimal(19, 3), f float, b boolean, bytes binary, text string");
    private static final int ROWS = 1000;

    private final Random random = new Random(1);

    @Test
    void unsafeRowsAndOthersKeepTheirValues() {
        List<Attribute> columns = List.copyOf(Expressions.list(DataTypeUtils.toAttributes(SCHEMA)));
        UnsafeProjection asUnsafe = UnsafeProjection.create(SCHEMA);
        List<InternalRow> rows = IntStream.range(0, ROWS)
                .mapToObj(row ->
                        row % 3 == 0 ? randomRow() : asUnsafe.apply(randomRow()).copy())
                .toList();

        Batch batch = RowBatcher.of(columns, ROWS).take(rows.iterator(), ROWS);

        RowView view = new RowView(columns, column -> true);
        assertThat(batch.rows()).isEqualTo(ROWS);
        for (int row = 0; row < ROWS; row++) {
            assertThat(asUnsafe.apply(view.at(batch, row)).copy()).isEqualTo(asUnsafe.apply(rows.get(row)));
        }
    }

    private InternalRow randomRow() {
        byte[] bytes = new byte[random.nextInt(80)];
        random.nextBytes(bytes);
        Object[] values = {
            random.nextLong(),
            random.nextInt(),
            Decimal.apply(random.nextLong() / 10, 18, 3),
            Decimal.apply(random.nextLong(), 19, 3),
            random.nextFloat() - 0.5f,
            random.nextBoolean(),
            bytes,
            UTF8String.fromString("é".repeat(random.nextInt(40)) + "x".repeat(random.nextInt(3)))
        };
        values[random.nextInt(values.length)] = null;
        return new GenericInternalRow(values);
    }
}
