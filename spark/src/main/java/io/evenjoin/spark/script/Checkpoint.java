package io.evenjoin.spark.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.store.DaemonThreads;
import io.evenjoin.storage.store.FolderLock;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.Store;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;

/**
 * Records durably which statements of a batch have begun, and which are done. A rerun and the next night's batch have
 * the same text, so the user tells them apart: a rerun gets the same folder, and each night a new one.
 *
 * <pre>
 *   KEY.begun/STATE-CONTEXT-ID/    the statement may have changed its target, which had that state before
 *   KEY.done/[table.sql]           it is committed. The file defines the table that it made, for an in-memory catalog.
 *   .ID.lock                       held by the one batch that may run statements
 * </pre>
 */
public final class Checkpoint implements AutoCloseable {
    private static final String DEFINITION = "/table.sql";
    private static final int UNLOCK_MILLIS = 5000;

    private final Store store;
    private volatile Optional<FolderLock> lock = Optional.empty();

    /** The folder is local or in HDFS, and is made by {@link #lock}. */
    public Checkpoint(Configuration hadoop, String folder) throws IOException {
        store = Store.at(TableFiles.qualified(hadoop, folder).toUri(), () -> hadoop);
    }

    /**
     * Takes the folder's lock, unless it holds that already. It waits long enough for the lock of a dead batch to
     * expire.
     */
    public synchronized void lock(Consumer<String> tell) throws IOException {
        Polling polling = new Polling(Store.LEASE_TIMEOUT);
        for (int attempt = 0; lock.isEmpty(); attempt++) {
            if (attempt == 1) {
                tell.accept("Waiting for another batch that has this checkpoint");
            }
            if (attempt > 0 && !polling.pause()) {
                throw new EvenJoinException(
                        ErrorCode.JOB_FAILED,
                        "Another batch is running with the checkpoint " + store.root() + ".",
                        "Let it finish or kill it, then run this command again.");
            }
            lock = FolderLock.tryTake(store);
        }
    }

    /**
     * Throws if the lock has been lost. The batch must then change nothing, since the new holder may have made the same
     * change already.
     */
    void requireLocked() throws IOException {
        if (!lock.orElseThrow().isHeld()) {
            throw new EvenJoinException(
                    ErrorCode.JOB_FAILED,
                    "Another batch has taken this one for dead, and has taken over its checkpoint.",
                    "Let it finish, then run this command again.");
        }
    }

    /** Releases the lock, but waits only briefly. If HDFS is out of reach, the lock expires by itself. */
    @Override
    public void close() {
        try {
            if (lock.isPresent()) {
                DaemonThreads.closeInBackground(lock.get()).join(UNLOCK_MILLIS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** The state in which the statement's first run found its target. Empty if no run has begun. */
    Optional<String> begun(String key) throws IOException {
        return beginning(key).map(parts -> parts[0]);
    }

    /** The {@code Statement.context} of that first run: a hash of all that decides its meaning, besides its text. */
    Optional<String> context(String key) throws IOException {
        return beginning(key).map(parts -> parts[1]);
    }

    /** An id that all runs of this statement with this checkpoint share. The statement must have begun. */
    String identity(String key) throws IOException {
        return beginning(key).orElseThrow()[2].replace("-", "");
    }

    private Optional<String[]> beginning(String key) throws IOException {
        return store.list(key + ".begun").stream()
                .flatMap(List::stream)
                .map(entry -> entry.name().split("-", 3))
                .findFirst();
    }

    void begin(String key, String state, String context) throws IOException {
        store.makeFolder(key + ".begun");
        store.makeFolder(key + ".begun/" + state + "-" + context + "-" + UUID.randomUUID());
        store.force(key + ".begun");
        store.force("");
    }

    /** The path of the statement's two folders, without ".begun" or ".done". */
    String pathOf(String key) {
        return store.root().toString().replaceFirst("/?$", "/") + key;
    }

    boolean isDone(String key) throws IOException {
        return store.exists(key + ".done");
    }

    Optional<String> definition(String key) throws IOException {
        return store.read(key + ".done" + DEFINITION).map(bytes -> new String(bytes, UTF_8));
    }

    /** Marks the statement as done, by one rename. A second call changes nothing. */
    void finish(String key, Optional<String> definition) throws IOException {
        String draft = "." + UUID.randomUUID();
        store.makeFolder(draft);
        if (definition.isPresent()) {
            try (OutputStream file = store.create(draft + DEFINITION)) {
                file.write(definition.get().getBytes(UTF_8));
            }
            store.listDurable(draft);
        }
        if (!store.rename(draft, key + ".done")) {
            store.delete(draft);
        }
        store.force("");
    }
}
