package io.evenjoin.cluster.shim;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.DeployMessages.MasterStateResponse;
import org.apache.spark.deploy.DeployMessages.RequestMasterState$;
import org.apache.spark.deploy.DeployMessages.UnregisterApplication;
import org.apache.spark.deploy.master.ApplicationInfo;
import org.apache.spark.deploy.master.Master;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import scala.reflect.ClassTag;

/**
 * Spark's standalone master, extended to remove an application whose driver does not answer while
 * other applications wait. Spark notices only a closed connection, and keeps starting executors for
 * a driver that is frozen or has lost power.
 */
public final class EvictingMaster {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final RpcEnv rpc;
    private final RpcEndpointRef master;
    private Map<String, Long> lastAnswerNanos = Map.of();

    private EvictingMaster(RpcEnv rpc) {
        this.rpc = rpc;
        this.master = rpc.setupEndpointRef(rpc.address(), Master.ENDPOINT_NAME());
    }

    /** The arguments are the host, the port and the web UI's port. */
    public static void main(String[] args) throws InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace(System.err);
            Runtime.getRuntime().halt(1);
        });
        SparkConf conf = new SparkConf().set("spark.rpc.lookupTimeout", "10s").set("spark.network.timeout", "20s");
        EvictingMaster master = new EvictingMaster(
                Master.startRpcEnvAndEndpoint(args[0], Integer.parseInt(args[1]), Integer.parseInt(args[2]), conf)
                        ._1());
        while (true) {
            Thread.sleep(INTERVAL.toMillis());
            master.evictSilentClients();
        }
    }

    private void evictSilentClients() {
        MasterStateResponse state =
                master.askSync(RequestMasterState$.MODULE$, ClassTag.apply(MasterStateResponse.class));
        Map<String, Long> updated = new HashMap<>();
        for (ApplicationInfo job : state.activeApps()) {
            if (job.coresGranted() == 0 || state.activeApps().length == 1) {
                continue;
            }
            long now = System.nanoTime();
            updated.put(job.id(), answers(job) ? now : lastAnswerNanos.getOrDefault(job.id(), now));
            if (System.nanoTime() - updated.get(job.id()) > TIMEOUT.toNanos()) {
                master.send(new UnregisterApplication(job.id()));
            }
        }
        lastAnswerNanos = updated;
    }

    private boolean answers(ApplicationInfo job) {
        try {
            rpc.setupEndpointRef(job.driver().address(), job.driver().name());
            return true;
        } catch (Exception noAnswer) { // Scala throws checked exceptions without declaring them.
            return false;
        }
    }
}
