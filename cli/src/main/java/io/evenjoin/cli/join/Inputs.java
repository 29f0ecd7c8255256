package io.evenjoin.cli.join;

import io.evenjoin.cli.spec.JoinDefinition;
import io.evenjoin.cli.table.Source;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;

/** A join's two tables, found and readable. */
record Inputs(JoinDefinition spec, Source left, Source right) {
    static Inputs open(Configuration hadoop, JoinDefinition spec) throws IOException {
        return new Inputs(spec, Source.open(hadoop, spec.left()), Source.open(hadoop, spec.right()));
    }

    JoinQuery query(SparkSession spark) {
        return new JoinQuery(spec, left.read(spark), right.read(spark));
    }
}
