package io.evenjoin.storage.commit;

import java.util.concurrent.ThreadFactory;

/** Threads that may be stuck on a disk or a network, and must not keep the process alive. */
public final class Daemons {
    private Daemons() {}

    public static ThreadFactory named(String name) {
        return work -> {
            Thread thread = new Thread(work, name);
            thread.setDaemon(true);
            return thread;
        };
    }
}
