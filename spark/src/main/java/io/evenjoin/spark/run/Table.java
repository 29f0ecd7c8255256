package io.evenjoin.spark.run;

import io.evenjoin.core.batch.Batch;
import io.evenjoin.core.spec.Tuning;
import java.util.List;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.catalyst.expressions.Attribute;

/** One input of a join. */
public interface Table {
    /**
     * These columns of every row, in batches of the tuning's size, each valid until the next is asked for. The
     * partitions are the same whatever the columns.
     */
    RDD<Batch> scan(List<Attribute> columns, Tuning tuning);

    /** Its size in files, or zero if that is unknown. */
    long storedBytes();
}
