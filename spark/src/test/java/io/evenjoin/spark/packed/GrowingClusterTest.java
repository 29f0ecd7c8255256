package io.evenjoin.spark.packed;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.spark.LocalCluster;
import io.evenjoin.spark.write.CommittedJoin;
import io.evenjoin.spark.write.WriteRequest;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(600)
class GrowingClusterTest {
    /** The result has flat rows too. Files cost nothing to open here, so that Spark would cut even these by its cores. */
    @Test
    void aSplitHasTheSameRowsAfterWorkersHaveJoined(@TempDir Path folder) throws Exception {
        String out = folder.resolve("packed").toString();
        try (SparkSession local = SparkSession.builder()
                .master("local[2]")
                .config("spark.log.level", "ERROR")
                .getOrCreate()) {
            String side = "(SELECT id, if(id < 1100, 0, id) k FROM range(3000))";
            Dataset<Row> join = local.sql("SELECT l.id a, r.id b FROM %s l JOIN %1$s r ON l.k = r.k".formatted(side));
            CommittedJoin.run(
                    join,
                    new WriteRequest(out, false, "l", "r", Map.of(WriteRequest.PACKED, "true")),
                    JoinProgress.NONE);
        }
        try (LocalCluster cluster = new LocalCluster(1, Map.of("spark.sql.files.openCostInBytes", 1))) {
            Dataset<Row> half =
                    cluster.spark().read().format("evenjoin").load(out).randomSplit(new double[] {1, 1}, 1)[0];
            Row before = half.selectExpr("count(*)", "sum(hash(a, b))").head();

            cluster.addWorker();
            cluster.addWorker();
            cluster.awaitExecutors(3);

            assertThat(half.selectExpr("count(*)", "sum(hash(a, b))").head()).isEqualTo(before);
        }
    }
}
