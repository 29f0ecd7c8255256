package io.evenjoin.harness.faults.client;

import static java.util.Map.entry;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/** The cluster's HDFS through a stock Hadoop client, which knows nothing of manifests or commits. */
public final class Store implements AutoCloseable {
    public static final String CLICKS = "/faults/clicks";
    public static final String IMPRESSIONS = "/faults/impressions";
    static final String RESULTS = "/faults/results";

    private static final int NAME_NODE_PORT = 7002;
    /** A reader that gives up early looks again sooner. */
    private static final Map<String, String> IMPATIENT = Map.ofEntries(
            entry("ipc.client.connect.timeout", "1000"),
            entry("ipc.client.rpc-timeout.ms", "3000"),
            entry("dfs.client.failover.max.attempts", "3"),
            entry("dfs.client.failover.sleep.max.millis", "200"),
            entry("dfs.client.socket-timeout", "2000"),
            entry("dfs.client.retry.window.base", "100"));

    private final FileSystem hdfs;

    public Store(List<String> coordinators) throws IOException {
        Configuration settings = new Configuration();
        IMPATIENT.forEach(settings::set);
        settings.set("dfs.nameservices", "store");
        settings.set("dfs.ha.namenodes.store", String.join(",", coordinators));
        settings.set(
                "dfs.client.failover.proxy.provider.store",
                "org.apache.hadoop.hdfs.server.namenode.ha.ConfiguredFailoverProxyProvider");
        coordinators.forEach(
                host -> settings.set("dfs.namenode.rpc-address.store." + host, host + ":" + NAME_NODE_PORT));
        hdfs = FileSystem.newInstance(URI.create("hdfs://store"), settings);
    }

    public void setInputCopies(int copies) throws IOException {
        for (FileStatus file : inputFiles()) {
            hdfs.setReplication(file.getPath(), (short) copies);
        }
    }

    public int fewestInputCopies() throws IOException {
        int fewest = Integer.MAX_VALUE;
        for (FileStatus file : inputFiles()) {
            for (BlockLocation block : hdfs.getFileBlockLocations(file, 0, file.getLen())) {
                fewest = Math.min(fewest, block.getHosts().length);
            }
        }
        return fewest;
    }

    public void discard(String out) {
        try {
            hdfs.delete(new Path(RESULTS, out), true);
        } catch (IOException e) {
            System.err.println(
                    "  " + out + " stays, since HDFS is down: " + e.getClass().getSimpleName());
        }
    }

    /** The files that are part of no result, and were written before {@code cutoff}. */
    public List<String> strayFiles(Instant cutoff) throws IOException {
        List<String> stray = new ArrayList<>();
        for (var files = hdfs.listFiles(new Path(RESULTS), true); files.hasNext(); ) {
            FileStatus file = files.next();
            Path folder = file.getPath().getParent();
            boolean inResult = folder.getName().startsWith("result-")
                    && folder.getParent().toUri().getPath().equals(RESULTS);
            if (!inResult && file.getModificationTime() < cutoff.toEpochMilli()) {
                stray.add(file.getPath().toUri().getPath());
            }
        }
        return stray;
    }

    /** The names of the data files, plain or packed. */
    List<String> list(String out) throws IOException {
        try {
            return Stream.of(hdfs.listStatus(new Path(RESULTS, out)))
                    .map(file -> file.getPath().getName())
                    .filter(Store::isData)
                    .sorted()
                    .toList();
        } catch (FileNotFoundException noFolder) {
            return List.of();
        }
    }

    InputStream open(String out, String file) throws IOException {
        return hdfs.open(new Path(RESULTS, out + "/" + file));
    }

    @Override
    public void close() throws IOException {
        hdfs.close();
    }

    private static boolean isData(String name) {
        return name.endsWith(".parquet") || name.endsWith(".packed");
    }

    private List<FileStatus> inputFiles() throws IOException {
        return List.of(hdfs.listStatus(new Path[] {new Path(CLICKS), new Path(IMPRESSIONS)}));
    }
}
