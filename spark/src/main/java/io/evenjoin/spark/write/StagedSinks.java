package io.evenjoin.spark.write;

import io.evenjoin.core.result.PieceSink;
import io.evenjoin.spark.PlannedJoin;
import io.evenjoin.spark.SinkFactory;
import io.evenjoin.spark.run.TaskMemory;
import io.evenjoin.storage.commit.Staging;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.util.ArrayList;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.TaskContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.util.SerializableConfiguration;

/**
 * Gives each attempt of a task a Parquet writer into the job's staging folder.
 *
 * @param hadoop null for a local disk, which needs none and is spared the broadcast
 */
@SuppressWarnings("NonApiType") // A receipt must be serialisable.
record StagedSinks(Staging staging, ResultLayout layout, Broadcast<SerializableConfiguration> hadoop)
        implements SinkFactory<ArrayList<DataFile>>, AutoCloseable {
    static StagedSinks of(SparkSession spark, Configuration hadoop, Staging staging, PlannedJoin join) {
        return new StagedSinks(
                staging,
                ParquetLayouts.of(join.schema(), join.columns()),
                staging.isLocal() ? null : SerializableConfiguration.broadcast(spark.sparkContext(), hadoop));
    }

    @Override
    public PieceSink<ArrayList<DataFile>> open(String attemptName, long memoryBytes) {
        TaskMemory memory = TaskMemory.reserve(TaskContext.get(), Math.min(memoryBytes, layout.writerMemoryBytes()));
        return new ResultWriter(layout, filesOf(attemptName), memory.getUsed());
    }

    /** Readers take the columns of an empty result from this one file. */
    DataFile writeEmpty() {
        return ResultWriter.writeEmpty(layout, filesOf("empty"));
    }

    @Override
    public void close() {
        if (hadoop != null) {
            hadoop.unpersist(false);
        }
    }

    private FileSource filesOf(String attemptName) {
        return staging.filesOf(attemptName, () -> hadoop.value().value());
    }
}
