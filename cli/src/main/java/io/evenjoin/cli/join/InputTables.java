package io.evenjoin.cli.join;

import io.evenjoin.cli.table.InputTable;
import io.evenjoin.core.batch.Side;
import io.evenjoin.storage.definition.JoinDefinition;
import io.evenjoin.storage.store.Concurrently;
import java.io.IOException;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.SparkSession;

/** A join's definition and its two tables, listed and checked. */
record InputTables(JoinDefinition definition, InputTable left, InputTable right) {
    static InputTables open(Configuration hadoop, JoinOptions join) throws IOException {
        return open(join, source -> InputTable.open(hadoop, source));
    }

    static InputTables open(JoinOptions join, Concurrently.FileTask<InputTable.Source, InputTable> opener)
            throws IOException {
        JoinDefinition definition = join.definition();
        List<InputTable> tables = Concurrently.map(List.of(join.source(Side.LEFT), join.source(Side.RIGHT)), opener);
        return new InputTables(definition, tables.get(0), tables.get(1));
    }

    JoinQuery query(SparkSession spark) {
        return query(spark, List.of());
    }

    JoinQuery query(SparkSession spark, List<Column> constants) {
        return new JoinQuery(definition, left.read(spark), right.read(spark), constants);
    }
}
