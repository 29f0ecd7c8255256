package io.evenjoin.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.TeeInputStream;

/** A TCP proxy between a driver and its executors, which records all traffic: tasks, their results, and blocks. */
final class RecordingProxy implements AutoCloseable {
    private static final int CALLS_PORT = 9300;
    private static final int BLOCKS_PORT = 9400;

    private final String driver;
    private final String proxy;
    private final ServerSocket calls;
    private final ServerSocket blocks;
    private final ByteArrayOutputStream recordedCalls = new ByteArrayOutputStream();
    private final ByteArrayOutputStream recordedBlocks = new ByteArrayOutputStream();

    RecordingProxy(String subnet) throws IOException {
        driver = subnet + ".200";
        proxy = subnet + ".201";
        calls = relay(proxy, CALLS_PORT, new InetSocketAddress(driver, CALLS_PORT), recordedCalls);
        blocks = relay(proxy, BLOCKS_PORT, new InetSocketAddress(driver, BLOCKS_PORT), recordedBlocks);
    }

    /** Options that make a driver advertise the proxy's address as its own, and not compress its broadcasts. */
    List<String> options() {
        return List.of(
                "--conf=spark.driver.bindAddress=" + driver,
                "--conf=spark.driver.host=" + proxy,
                "--conf=spark.driver.port=" + CALLS_PORT,
                "--conf=spark.driver.blockManager.port=" + BLOCKS_PORT,
                "--conf=spark.broadcast.compress=false");
    }

    List<String> recordedOnEachPort() {
        return List.of(recordedCalls.toString(ISO_8859_1), recordedBlocks.toString(ISO_8859_1));
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(calls, blocks);
    }

    /** Passes every connection on to the target, until the result is closed. */
    static ServerSocket relay(String host, int port, InetSocketAddress target, ByteArrayOutputStream recorded)
            throws IOException {
        ServerSocket server = new ServerSocket(port, 0, InetAddress.getByName(host));
        inBackground(() -> {
            while (true) {
                Socket caller = server.accept();
                Socket callee = new Socket(target.getAddress(), target.getPort());
                inBackground(() -> forward(caller, callee, recorded));
                inBackground(() -> forward(callee, caller, recorded));
            }
        });
        return server;
    }

    private static long forward(Socket from, Socket to, ByteArrayOutputStream recorded) throws IOException {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            return new TeeInputStream(from.getInputStream(), recorded).transferTo(to.getOutputStream());
        }
    }

    /** Runs the work on a daemon thread, until its socket is closed. */
    private static void inBackground(Callable<Long> work) {
        DaemonThreads.named("proxy").newThread(new FutureTask<>(work)).start();
    }
}
