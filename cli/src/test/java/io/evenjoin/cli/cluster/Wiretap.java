package io.evenjoin.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.evenjoin.storage.store.DaemonThreads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.TeeInputStream;

/** Stands between a job's driver and its executors, and keeps all that passes: tasks, their results, and blocks. */
final class Wiretap implements AutoCloseable {
    private static final int CALLS_PORT = 9300;
    private static final int BLOCKS_PORT = 9400;

    private final String driver;
    private final String tap;
    private final ServerSocket calls;
    private final ServerSocket blocks;
    private final ByteArrayOutputStream heardCalls = new ByteArrayOutputStream();
    private final ByteArrayOutputStream heardBlocks = new ByteArrayOutputStream();

    Wiretap(String subnet) throws IOException {
        driver = subnet + ".200";
        tap = subnet + ".201";
        calls = listen(CALLS_PORT, heardCalls);
        blocks = listen(BLOCKS_PORT, heardBlocks);
    }

    /** With these, a driver gives out the tap's address as its own, and does not compress what it broadcasts. */
    List<String> options() {
        return List.of(
                "--conf=spark.driver.bindAddress=" + driver,
                "--conf=spark.driver.host=" + tap,
                "--conf=spark.driver.port=" + CALLS_PORT,
                "--conf=spark.driver.blockManager.port=" + BLOCKS_PORT,
                "--conf=spark.broadcast.compress=false");
    }

    List<String> heardOnEachPort() {
        return List.of(heardCalls.toString(ISO_8859_1), heardBlocks.toString(ISO_8859_1));
    }

    @Override
    public void close() throws IOException {
        IOUtils.close(calls, blocks);
    }

    private ServerSocket listen(int port, ByteArrayOutputStream heard) throws IOException {
        ServerSocket server = new ServerSocket(port, 0, InetAddress.getByName(tap));
        inBackground(() -> {
            while (true) {
                Socket caller = server.accept();
                Socket callee = new Socket(driver, port);
                inBackground(() -> relay(caller, callee, heard));
                inBackground(() -> relay(callee, caller, heard));
            }
        });
        return server;
    }

    private static long relay(Socket from, Socket to, ByteArrayOutputStream heard) throws IOException {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            return new TeeInputStream(from.getInputStream(), heard).transferTo(to.getOutputStream());
        }
    }

    /** Until a socket closes under it. */
    private static void inBackground(Callable<Long> work) {
        DaemonThreads.named("wiretap").newThread(new FutureTask<>(work)).start();
    }
}
