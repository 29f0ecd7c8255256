package io.evenjoin.cli.join;

import io.evenjoin.cli.table.InputTable;
import io.evenjoin.storage.definition.JoinDefinition;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;

/** A join's definition and its two tables, listed and checked. */
record InputTables(JoinDefinition definition, InputTable left, InputTable right) {
    static InputTables open(Configuration hadoop, JoinDefinition definition) throws IOException {
        return new InputTables(
                definition, InputTable.open(hadoop, definition.left()), InputTable.open(hadoop, definition.right()));
    }

    JoinQuery query(SparkSession spark) {
        return new JoinQuery(definition, left.read(spark), right.read(spark));
    }
}
