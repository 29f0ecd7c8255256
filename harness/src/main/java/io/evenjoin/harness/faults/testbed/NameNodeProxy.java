package io.evenjoin.harness.faults.testbed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * A TCP proxy between embedded jobs and the name nodes. It can delay their renames, or kill a job between two renames.
 * Without it, commits would hardly ever overlap: jobs reach them seconds apart, and each takes milliseconds.
 *
 * <pre>
 *   job A   ---- rename ....|- look - rename ...|.. - rename .. - done
 *   job B   -------- rename |--- look - rename .|...................... arrives, from a look before A's commit
 *                           barrier             barrier
 * </pre>
 */
final class NameNodeProxy {
    /** How long a rename waits for the other jobs' renames. With its delay, that is less than the call's timeout. */
    private static final int GATHERING_SECONDS = 10;

    /** Long enough for a reader to see each state. */
    private static final int LEAST_DELAY_MILLIS = 100;

    private static final int MOST_DELAY_MILLIS = 2000;
    private static final int BUFFER_BYTES = 1 << 16;

    /** An absolute path in a call, with no hidden folder on it. A byte that is no text ends it. */
    private static final Pattern VISIBLE_PATH = Pattern.compile("/faults(/[\\w=-][\\w=.-]*)+(?![!-~])");

    private final Random random;
    private final AtomicInteger renamesUntilAction = new AtomicInteger();
    private volatile Runnable action = () -> {};
    private volatile Optional<List<CountDownLatch>> barriers = Optional.empty();

    NameNodeProxy(long seed) {
        random = new Random(seed);
    }

    /** Returns the port at which the target can be reached, for as long as the harness runs. */
    int open(String targetHost, int targetPort) throws IOException {
        ServerSocket server = new ServerSocket(0);
        inBackground(() -> {
            while (true) {
                Socket client = server.accept();
                inBackground(() -> serve(client, targetHost, targetPort));
            }
        });
        return server.getLocalPort();
    }

    /**
     * Holds the first two renames of each job until all have come, and every rename for a while. Returns what ends
     * that.
     */
    Runnable delayRenames(int jobs) {
        barriers = Optional.of(List.of(new CountDownLatch(jobs), new CountDownLatch(jobs)));
        return () -> barriers = Optional.empty();
    }

    /**
     * Drops one of the coming renames from or to a path that readers see, and runs the action. Returns what cancels
     * that.
     */
    Runnable insteadOfRename(int number, Runnable instead) {
        action = instead;
        renamesUntilAction.set(number);
        return () -> renamesUntilAction.set(0);
    }

    private Void serve(Socket client, String targetHost, int targetPort) throws IOException, InterruptedException {
        try (client;
                Socket nameNode = new Socket(targetHost, targetPort)) {
            client.setTcpNoDelay(true);
            nameNode.setTcpNoDelay(true);
            inBackground(() -> {
                try (client) {
                    return nameNode.getInputStream().transferTo(client.getOutputStream());
                }
            });
            byte[] call = new byte[BUFFER_BYTES];
            for (int length; (length = client.getInputStream().read(call)) > 0; ) {
                // HDFS sends each call at once, with its method's name in the clear.
                String text = new String(call, 0, length, ISO_8859_1);
                if (text.contains("rename")) {
                    if (VISIBLE_PATH.matcher(text).find() && renamesUntilAction.decrementAndGet() == 0) {
                        action.run();
                        return null;
                    }
                    hold();
                }
                nameNode.getOutputStream().write(call, 0, length);
            }
        }
        return null;
    }

    /** A failure only closes a connection, which its client sees. */
    private static void inBackground(Callable<?> work) {
        Thread thread = new Thread(new FutureTask<>(work));
        thread.setDaemon(true);
        thread.start();
    }

    private void hold() throws InterruptedException {
        Optional<List<CountDownLatch>> race = barriers;
        if (race.isPresent()) {
            awaitOthers(race.get());
            Thread.sleep(LEAST_DELAY_MILLIS + (random.nextBoolean() ? 0 : random.nextInt(MOST_DELAY_MILLIS)));
        }
    }

    private static void awaitOthers(List<CountDownLatch> barriers) throws InterruptedException {
        for (CountDownLatch barrier : barriers) {
            if (barrier.getCount() > 0) {
                barrier.countDown();
                if (!barrier.await(GATHERING_SECONDS, TimeUnit.SECONDS)) {
                    // One of them has died, and will reach no barrier.
                    barriers.forEach(NameNodeProxy::release);
                }
                return;
            }
        }
    }

    private static void release(CountDownLatch barrier) {
        while (barrier.getCount() > 0) {
            barrier.countDown();
        }
    }
}
