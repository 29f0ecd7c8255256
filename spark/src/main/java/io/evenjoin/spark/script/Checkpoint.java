package io.evenjoin.spark.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.Baseline;
import io.evenjoin.storage.store.DaemonThreads;
import io.evenjoin.storage.store.FolderLock;
import io.evenjoin.storage.store.Polling;
import io.evenjoin.storage.store.Store;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;

/**
 * Records durably which lines of a batch have begun, and which are done. A rerun and the next night's batch have
 * the same text, so the user tells them apart: a rerun gets the same folder, and each night a new one.
 *
 * <pre>
 *   first-run/MILLIS-ID/           when the first run began, and a random id that all runs share
 *   KEY.begun/STATE-CONTEXT/       the line may have changed its target, which had that state before
 *   KEY.done/[table]               it is committed. The file describes the table that it made, for an in-memory catalog.
 *   KEY-columns.done/table         the columns that a table without a list of them first had
 *   .ID.lock                       held by the one batch that may run lines
 * </pre>
 */
public final class Checkpoint implements AutoCloseable {
    private static final String DEFINITION = "/table";
    private static final String FIRST_RUN = "first-run";
    private static final int UNLOCK_MILLIS = 5000;

    /** @param context a hash of all that decides the line's meaning, besides its text */
    record Beginning(String state, String context) {}

    private final Store store;
    private final Map<String, Baseline> baselines = new ConcurrentHashMap<>();
    private volatile String firstRun = System.currentTimeMillis() + "-" + UUID.randomUUID();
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
        noteOnce(FIRST_RUN, firstRun);
        firstRun = noted(FIRST_RUN).orElseThrow();
    }

    /** Whether {@link #lock} has returned. A batch that only explains itself takes no lock, and writes nothing. */
    boolean isTaken() {
        return lock.isPresent();
    }

    /** When the first run with this checkpoint began. It is the current time of all lines, in all runs. */
    public Instant start() {
        return Instant.ofEpochMilli(Long.parseLong(firstRun.split("-", 2)[0]));
    }

    /** What each line may replace, from its turn on. It lasts for this command, through all its applications. */
    Map<String, Baseline> baselines() {
        return baselines;
    }

    String id() {
        return firstRun;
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

    Optional<Beginning> begun(String key) throws IOException {
        return noted(key + ".begun").map(name -> name.split("-", -1)).map(parts -> new Beginning(parts[0], parts[1]));
    }

    void begin(String key, Beginning beginning) throws IOException {
        noteOnce(key + ".begun", beginning.state() + "-" + beginning.context());
    }

    String pathOf(String key) {
        return store.root().toString().replaceFirst("/?$", "/") + key;
    }

    boolean isDone(String key) throws IOException {
        return store.exists(key + ".done");
    }

    Optional<String> definition(String key) throws IOException {
        return store.read(key + ".done" + DEFINITION).map(bytes -> new String(bytes, UTF_8));
    }

    /** Marks the line as done, by one rename. A second call changes nothing. */
    void finish(String key, Optional<String> definition) throws IOException {
        String draft = "." + UUID.randomUUID();
        store.makeFolder(draft);
        if (definition.isPresent()) {
            try (OutputStream file = store.create(draft + DEFINITION)) {
                file.write(definition.get().getBytes(UTF_8));
            }
            store.listDurable(draft);
        }
        publish(draft, key + ".done");
    }

    private Optional<String> noted(String folder) throws IOException {
        return store.list(folder).stream()
                .flatMap(List::stream)
                .map(Store.Entry::name)
                .findFirst();
    }

    /** Makes a folder whose only entry has the value as its name, unless that folder exists. */
    private void noteOnce(String folder, String value) throws IOException {
        if (noted(folder).isEmpty()) {
            String draft = "." + UUID.randomUUID();
            store.makeFolder(draft);
            store.makeFolder(draft + "/" + value);
            store.force(draft);
            publish(draft, folder);
        }
    }

    private void publish(String draft, String folder) throws IOException {
        if (!store.rename(draft, folder)) {
            store.delete(draft);
        }
        store.force("");
    }
}
