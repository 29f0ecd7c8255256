package io.evenjoin.cluster.client;

import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenjoin.cluster.layout.Cluster;
import io.evenjoin.cluster.layout.Http;
import io.evenjoin.cluster.layout.Leaders.Master;
import io.evenjoin.cluster.layout.Leaders.Worker;
import io.evenjoin.cluster.layout.Patience;
import io.evenjoin.cluster.layout.Port;
import io.evenjoin.spark.shim.ExecutorState;
import java.time.Duration;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;

/**
 * Says when a job may begin: once those ahead of it have ended, and every worker that can has started an executor. A
 * slow one is worth waiting for, since the job spreads its load over those that it starts with.
 */
final class Turn {
    private final Cluster cluster;
    private final Consumer<String> tell;

    /** Longer than the master takes to give up a silent worker. */
    private final Patience withAll = new Patience(Duration.ofSeconds(30));
    /** Executors start together, so those that come within this of the first need not be asked what keeps them. */
    private final Patience beforeAsking = new Patience(Duration.ofSeconds(3));

    private long toldAhead;
    private boolean restAreFailing;

    Turn(Cluster cluster, Consumer<String> tell) {
        this.cluster = cluster;
        this.tell = tell;
    }

    boolean hasCome(Master master, SparkContext spark) {
        int executors = ExecutorState.registered(spark);
        if (executors >= master.workers().size()) {
            return true;
        }
        long ahead = jobsAhead(master, spark.applicationId());
        if (ahead > 0 && ahead != toldAhead) {
            tell.accept("Waiting for the workers: " + ahead + (ahead == 1 ? " job is" : " jobs are") + " ahead.");
        }
        toldAhead = ahead;
        if (ahead > 0) {
            withAll.renew();
        }
        if (ahead > 0 || executors == 0) {
            beforeAsking.renew();
        }
        if (beforeAsking.isOut()) {
            beforeAsking.renew();
            restAreFailing = !someAreStarting(master, spark);
        }
        return restAreFailing || withAll.isOut();
    }

    /** A job's id starts with the time at which it came. Of two that both hold workers, the later one waits. */
    private static long jobsAhead(Master master, String ownId) {
        boolean holdsWorkers = master.jobs().stream().anyMatch(job -> job.id().equals(ownId) && job.cores() > 0);
        return master.jobs().stream()
                .filter(job -> job.id().compareTo(ownId) < 0 || (job.cores() > 0 && !holdsWorkers))
                .count();
    }

    /** A worker that does not answer may be merely slow. If not, the master soon gives it up. */
    private boolean someAreStarting(Master master, SparkContext spark) {
        Set<String> started = ExecutorState.started(spark).stream()
                .map(executor -> executor.host())
                .collect(toSet());
        return master.workers().stream()
                .map(Worker::host)
                .filter(host -> !started.contains(host))
                .anyMatch(host -> Http.json(cluster.address(host, Port.WORKER_WEB), "/json/")
                        .map(worker -> isOnItsFirstTry(worker, spark.applicationId()))
                        .orElse(true));
    }

    private static boolean isOnItsFirstTry(JsonNode worker, String job) {
        return worker.path("executors").findValuesAsText("appid").contains(job)
                && !worker.path("finishedexecutors").findValuesAsText("appid").contains(job);
    }
}
