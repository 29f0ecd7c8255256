package io.evenjoin.spark.stage;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.round.WorkerLoads;
import io.evenjoin.core.shuffle.Frame;
import io.evenjoin.spark.execution.JoinRun;
import io.evenjoin.spark.operator.PlannedJoin;
import io.evenjoin.spark.shuffle.Exchange;
import io.evenjoin.spark.shuffle.Shuffle;
import org.apache.spark.SparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/** Runs stages that belong to no real join. */
public final class Runners {
    private Runners() {}

    static StageRunner of(SparkSession session) {
        SparkContext spark = session.sparkContext();
        SQLConf conf = session.sessionState().conf();
        try (JoinRun run = PlannedJoin.of(session.sql("SELECT * FROM range(1) JOIN range(1) USING (id)"))
                        .newRun(JoinProgress.NONE);
                Timeline timeline = new Timeline(spark, run.spec(), JoinProgress.NONE)) {
            return new StageRunner(
                    spark, conf, new LiveWorkers(spark, conf), 1, new WorkerLoads(), timeline, () -> false);
        }
    }

    public static Shuffle shuffle(SparkSession session, RDD<Frame> mappers, int partitions) {
        return Exchange.of(of(session))
                .write(
                        Exchange.Kind.ROWS,
                        "route 1",
                        mappers,
                        StageRunner.equalCosts(mappers.getNumPartitions()),
                        partitions)
                .await();
    }
}
