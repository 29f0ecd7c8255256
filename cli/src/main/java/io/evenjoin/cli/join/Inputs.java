package io.evenjoin.cli.join;

import io.evenjoin.cli.definition.JoinDefinition;
import io.evenjoin.cli.table.Source;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;

/** A join's two tables, found and readable. */
record Inputs(JoinDefinition definition, Source left, Source right) {
    static Inputs open(Configuration hadoop, JoinDefinition definition) throws IOException {
        return new Inputs(definition, Source.open(hadoop, definition.left()), Source.open(hadoop, definition.right()));
    }

    JoinQuery query(SparkSession spark) {
        return new JoinQuery(definition, left.read(spark), right.read(spark));
    }
}
