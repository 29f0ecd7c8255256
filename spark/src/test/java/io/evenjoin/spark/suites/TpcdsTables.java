package io.evenjoin.spark.suites;

import io.evenjoin.spark.SparkLine;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import io.trino.tpcds.column.ColumnType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;

/** TPC-DS at scale 1 as Parquet, generated once into the build folder. */
final class TpcdsTables {
    private static final Path FOLDER = SparkLine.BUILD_FOLDER.resolve("tpcds");
    private static final int CHUNKS = 8;

    private TpcdsTables() {}

    /** All tables at once, since the generator makes most of them on one core. */
    static void register(SparkSession spark) {
        Table.getBaseTables().parallelStream()
                .filter(table -> table != Table.DBGEN_VERSION)
                .forEach(table -> {
                    Path path = FOLDER.resolve(table.getName());
                    if (!Files.exists(path.resolve("_SUCCESS"))) {
                        generate(spark, table).write().mode("overwrite").parquet(path.toString());
                    }
                    spark.read().parquet(path.toString()).createOrReplaceTempView(table.getName());
                });
    }

    private static Dataset<Row> generate(SparkSession spark, Table table) {
        StructType texts = new StructType();
        for (Column column : table.getColumns()) {
            texts = texts.add(column.getName(), DataTypes.StringType);
        }
        var rows = JavaSparkContext.fromSparkContext(spark.sparkContext())
                .parallelize(IntStream.rangeClosed(1, CHUNKS).boxed().toList(), CHUNKS)
                .flatMap(chunk -> Results.constructResults(
                                table,
                                Session.getDefaultSession()
                                        .withTable(table)
                                        .withParallelism(CHUNKS)
                                        .withChunkNumber(chunk))
                        .iterator())
                .map(parentAndChild -> RowFactory.create(parentAndChild.get(0).toArray()));
        return spark.createDataFrame(rows, texts)
                .selectExpr(
                        Stream.of(table.getColumns()).map(TpcdsTables::typed).toArray(String[]::new));
    }

    /** Spark's queries know one column by its older name. */
    private static String typed(Column column) {
        ColumnType type = column.getType();
        String sql = switch (type.getBase()) {
            case IDENTIFIER, INTEGER -> "INT";
            case DATE -> "DATE";
            case DECIMAL ->
                "DECIMAL(%d, %d)"
                        .formatted(
                                type.getPrecision().orElseThrow(),
                                type.getScale().orElseThrow());
            default -> "STRING";
        };
        return "CAST(%s AS %s) AS %s"
                .formatted(column.getName(), sql, column.getName().replace("review_date_sk", "review_date"));
    }
}
