package io.evenjoin.spark.write;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.result.OutputBatch;
import io.evenjoin.core.result.OutputSink;
import io.evenjoin.spark.execution.output.JoinOutcome;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.parquet.ParquetLayouts;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.parquet.NewFile;
import io.evenjoin.storage.parquet.ResultLayout;
import io.evenjoin.storage.parquet.ResultWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

/**
 * Injects faults between the kernel, whose own count is right, and the writer. Every commit begins
 * with a manifest.
 */
class PlantedFaultsTest {
    private static final AtomicBoolean PLANTED = new AtomicBoolean();

    @Test
    void anOutputBatchThatIsDroppedOrDoubledCannotBeCommitted() throws IOException {
        try (SparkSession spark = SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "OFF")
                .config("spark.ui.enabled", "false")
                .getOrCreate()) {
            PlannedJoin join = PlannedJoin.of(
                    spark.sql("SELECT l.id a, r.id b FROM range(300) l JOIN range(300) r ON l.id % 3 = r.id % 3"));
            ResultLayout layout = ParquetLayouts.of(join.schema(), join.columns());
            for (int times : List.of(0, 2)) {
                PLANTED.set(false);
                JoinOutcome<ArrayList<DataFile>> outcome = join.run(
                        (attempt, memoryBytes) -> new FaultySink<>(
                                new ResultWriter(layout, () -> new NewFile(attempt, OutputStream.nullOutputStream())),
                                times),
                        JoinProgress.NONE);
                List<DataFile> files =
                        outcome.taskResults().stream().flatMap(List::stream).toList();
                assertThatThrownBy(() -> Manifest.of("job", null, files, outcome.report()))
                        .hasMessageContaining("[COUNTS_DISAGREE]")
                        .hasMessageContaining("made 30000 rows");
            }
        }
    }

    /** Emits the job's first output batch the given number of times. */
    private record FaultySink<R>(OutputSink<R> sink, int times) implements OutputSink<R> {
        @Override
        public void accept(OutputBatch batch) {
            for (int left = PLANTED.getAndSet(true) ? 1 : times; left > 0; left--) {
                sink.accept(batch);
            }
        }

        @Override
        public R finish() {
            return sink.finish();
        }

        @Override
        public void close() {
            sink.close();
        }
    }
}
