package io.evenjoin.resilience.shim;

import io.evenjoin.resilience.detector.Peer;
import io.evenjoin.resilience.fetch.FetchRoutes;
import io.evenjoin.resilience.fetch.HedgedFetcher;
import io.evenjoin.resilience.fetch.Proxy;
import io.evenjoin.storage.store.DaemonThreads;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.shuffle.BlockStoreClient;
import org.apache.spark.storage.BlockManagerId;

/** What the plugin uses of its own executor, and what it adds there: a fetch proxy and a hedged fetcher. */
public final class ExecutorServices {
    /** For calls that may block. Spark connects on the caller's thread, which a silent peer holds for seconds. */
    final Executor threads = Executors.newCachedThreadPool(DaemonThreads.named("evenjoin-fetch"));

    final SparkEnv spark = SparkEnv.get();
    final BlockStoreClient client = spark.blockManager().blockStoreClient();
    final HedgedFetcher fetcher = new HedgedFetcher(spark.executorId());
    final FetchProxy fetchProxy = new FetchProxy(spark, threads);
    private final Proxy proxy = fetchProxy.serve();

    public Peer asPeer() throws UnknownHostException {
        BlockManagerId server = spark.blockManager().shuffleServerId();
        return new Peer(spark.executorId(), InetAddress.getByName(server.host()).getHostAddress(), server.port());
    }

    public Proxy proxy() {
        return proxy;
    }

    public List<Path> localFolders() {
        return Stream.of(spark.blockManager().getLocalDiskDirs()).map(Path::of).toList();
    }

    /** Gives the fetcher new routes, and connects to their proxies in advance. */
    public void use(FetchRoutes routes) {
        fetcher.use(routes);
        routes.proxies().filter(other -> !other.equals(proxy)).forEach(fetchProxy::prepare);
    }

    /** To be called from a task, because Spark makes the shuffle manager after the plugins. */
    public void attachToShuffle() {
        if (spark.shuffleManager() instanceof ResilientShuffleManager manager) {
            manager.attach(this);
        }
    }
}
