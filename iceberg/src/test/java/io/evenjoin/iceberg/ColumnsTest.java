package io.evenjoin.iceberg;

import static io.evenjoin.iceberg.Warehouse.RESULT;
import static io.evenjoin.iceberg.Warehouse.SPARK;
import static io.evenjoin.iceberg.Warehouse.records;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.write.WriteRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColumnsTest {
    private Warehouse warehouse;

    @BeforeEach
    void openCatalog(@TempDir Path folder) {
        warehouse = Warehouse.in(folder, Map.of());
    }

    @Test
    void everyTypeComesBackEvenUnderAnotherName() {
        Dataset<Row> joined = commit(
                "id % 2 = 0 AS flag",
                "tinyint(-id) AS tiny",
                "smallint(id) AS small",
                "int(id) AS `odd. name`",
                "float(id / 3) AS single",
                "id / 7 AS wide",
                "cast(id / 7 AS decimal(7, 2)) AS d7",
                "cast(-id / 7 AS decimal(15, 4)) AS d15",
                "cast(-id / 7 AS decimal(30, 9)) AS d30",
                "date_add(date'1500-01-01', int(id)) AS day",
                "timestamp_micros(id - 50) AS at",
                "timestamp_ntz'2027-01-04 01:02:03.456789' AS local",
                "repeat('é', int(id)) AS text",
                "binary(string(id)) AS raw",
                "array(id, null) AS list",
                "map(string(id), array(named_struct('n', id))) AS pairs",
                "named_struct('p', id, 'q', named_struct('r', 's')) AS nested");
        warehouse.result().updateSchema().renameColumn("text", "words").commit();

        assertThat(json(warehouse.read(RESULT).withColumnRenamed("words", "text")))
                .containsExactlyInAnyOrderElementsOf(json(joined));
    }

    @Test
    void aFilesBoundsLetReadersSkipItButNeverWrongly() {
        commit("string(id) AS text", "if(id = 20, double('NaN'), id) AS score");
        Table table = warehouse.result();

        assertThat(table.newScan().filter(Expressions.greaterThan("id", 99)).planFiles())
                .isEmpty();
        assertThat(records(IcebergGenerics.read(table).where(Expressions.equal("text", "99"))))
                .hasSize(1);
        assertThat(records(IcebergGenerics.read(table).where(Expressions.isNull("id"))))
                .hasSize(10);
        assertThat(records(IcebergGenerics.read(table).where(Expressions.isNaN("score"))))
                .hasSize(1);
        assertThat(records(IcebergGenerics.read(table).where(Expressions.equal("score", 21.0))))
                .hasSize(1);
    }

    @Test
    void theBoundsAreThoseThatIcebergTakesFromTheFooters() throws IOException {
        commit(
                "id % 2 = 0 AS flag",
                "int(id) AS number",
                "float(id + 1) AS single",
                "cast(id - 50 AS decimal(5, 2)) AS small",
                "cast(id - 50 AS decimal(15, 2)) AS medium",
                "cast(id - 50 AS decimal(30, 2)) AS large",
                "repeat(concat('é', id), 40) AS text",
                "binary(repeat(string(id), 20)) AS bytes",
                "timestamp_seconds(id) AS instant",
                "array(id, 1) AS list",
                "named_struct('p', id, 'q', named_struct('r', 's')) AS nested");
        Table table = warehouse.result();

        try (var tasks = table.newScan().includeColumnStats().planFiles()) {
            assertThat(tasks).isNotEmpty().allSatisfy(task -> {
                var footer =
                        FooterReader.read(table.io().newInputFile(task.file().location()));
                Metrics expected = ParquetUtil.footerMetrics(footer, Stream.empty(), MetricsConfig.forTable(table));
                assertThat(task.file().lowerBounds()).isEqualTo(expected.lowerBounds());
                assertThat(task.file().upperBounds()).isEqualTo(expected.upperBounds());
                assertThat(task.file().nullValueCounts()).isEqualTo(expected.nullValueCounts());
                assertThat(task.file().valueCounts()).isEqualTo(expected.valueCounts());
                assertThat(task.file().columnSizes()).isEqualTo(expected.columnSizes());
                assertThat(task.file().splitOffsets()).isEqualTo(ParquetUtil.getSplitOffsets(footer));
            });
        }
    }

    @Test
    void aTypeThatIcebergLacksIsRefused() {
        assertThatThrownBy(() -> commit("make_dt_interval(1) AS lag")).hasMessageContainingAll("'lag'", "--select");
    }

    private static List<String> json(Dataset<Row> rows) {
        return rows.toJSON().collectAsList();
    }

    private Dataset<Row> commit(String... columns) {
        Dataset<Row> left = SPARK.range(0, 100, 1, 2).toDF();
        for (String column : columns) {
            left = left.selectExpr("*", column);
        }
        Dataset<Row> joined = left.join(SPARK.range(10, 110, 1, 2).toDF("key"), expr("id = key"), "full");
        warehouse.commit(joined, new WriteRequest(RESULT, false, "left", "right", Map.of()), JoinProgress.NONE);
        return joined;
    }
}
