package io.evenjoin.cluster.daemon;

import io.evenjoin.storage.store.DaemonThreads;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.hadoop.net.NetUtils;

/**
 * Makes a journal node whose host name is gone look like one that is down. HDFS does not open its journal unless every name
 * resolves, and in a cloud a name goes with its machine. HDFS looks a name up again whenever it fails to connect.
 */
record JournalNames(List<String> hosts) {
    /** The broadcast address of the loopback network, to which no connection can be made. */
    private static final String NOWHERE = "127.255.255.255";

    static JournalNames of(URI journal) {
        return new JournalNames(Stream.of(journal.getAuthority().split(";", -1))
                .map(address -> address.substring(0, address.lastIndexOf(':')))
                .toList());
    }

    /** Looks now, and then every second until the process ends. */
    void watch() {
        Runnable look = () -> update(host -> new InetSocketAddress(host, 0).isUnresolved());
        look.run();
        var unused = Executors.newSingleThreadScheduledExecutor(DaemonThreads.named("journal-names"))
                .scheduleWithFixedDelay(look, 1, 1, TimeUnit.SECONDS);
    }

    void update(Predicate<String> isGone) {
        hosts.forEach(host -> NetUtils.addStaticResolution(host, isGone.test(host) ? NOWHERE : host));
    }
}
