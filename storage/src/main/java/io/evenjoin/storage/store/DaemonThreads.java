package io.evenjoin.storage.store;

import java.util.concurrent.ThreadFactory;
import org.slf4j.LoggerFactory;

/** Creates threads for work that may hang on a disk or the network, and must not keep the process alive. */
public final class DaemonThreads {
    private DaemonThreads() {}

    /**
     * Closes a resource whose content is no longer needed, without waiting and ignoring failures. Returns the thread
     * that closes it.
     */
    public static Thread closeInBackground(AutoCloseable abandoned) {
        Runnable close = () -> {
            try {
                abandoned.close();
            } catch (Exception e) {
                LoggerFactory.getLogger(DaemonThreads.class).debug("Could not close", e);
            }
        };
        Thread thread = named("evenjoin-close").newThread(close);
        thread.start();
        return thread;
    }

    public static ThreadFactory named(String name) {
        return work -> {
            Thread thread = new Thread(work, name);
            thread.setDaemon(true);
            return thread;
        };
    }
}
