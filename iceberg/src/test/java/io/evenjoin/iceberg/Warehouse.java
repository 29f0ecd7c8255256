package io.evenjoin.iceberg;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.iceberg.catalog.Tables;
import io.evenjoin.iceberg.read.PinnedTable;
import io.evenjoin.iceberg.write.TableOutput;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import io.evenjoin.storage.commit.Committed;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** A JDBC catalog in a folder, and joins into its table {@value #RESULT}. */
record Warehouse(Tables tables) {
    static final String RESULT = "ads.joined";

    static final SparkSession SPARK = SparkSession.builder()
            .master("local[2]")
            .config("spark.sql.shuffle.partitions", 2)
            .config("spark.sql.timeType.enabled", true)
            .getOrCreate();

    static Warehouse in(Path folder, Map<String, String> overrides) {
        Map<String, String> properties = new HashMap<>(Map.of(
                "catalog-impl", FaultyCatalog.Jdbc.class.getName(),
                "uri", "jdbc:sqlite:" + folder.resolve("catalog.db"),
                "warehouse", folder.resolve("warehouse").toString()));
        properties.putAll(overrides);
        return new Warehouse(Tables.of(properties, new Configuration()));
    }

    /** As Iceberg's own reader finds them. */
    static List<Record> records(IcebergGenerics.ScanBuilder scan) {
        List<Record> records = new ArrayList<>();
        try (CloseableIterable<Record> rows = scan.build()) {
            rows.forEach(records::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return records;
    }

    Catalog catalog() {
        return tables.catalog();
    }

    void onNextSwap(Consumer<Runnable> fault) {
        ((FaultyCatalog) catalog()).onNextSwap(fault);
    }

    Table result() {
        return tables.require(Tables.identifier(RESULT));
    }

    Dataset<Row> read(String name) {
        return PinnedTable.open(tables, PinnedTable.SCHEME + name).read(SPARK);
    }

    Committed commit(Dataset<Row> joined, WriteRequest request, JoinProgress progress) {
        return CommittedJoin.of(joined, new TableOutput(tables, request.out(), joined.schema()), request)
                .run(() -> PlannedJoin.of(joined), progress);
    }
}
