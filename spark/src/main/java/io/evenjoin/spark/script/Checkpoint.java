package io.evenjoin.spark.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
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
 *   KEY.begun/STATE-CONTEXT/       the line may have changed its target, which had that state before. A file in
 *                                  it has the line's footprint.
 *   KEY.done/[table]               it is committed. The file describes the table that it made, for an in-memory catalog.
 *   KEY-columns.done/table         the columns that a table without a list of them first had
 *   KEY.overtaken/OTHER-KEY/       the other line has changed its tables since this one was done
 *   .ID.lock                       held by the one batch that may run lines
 * </pre>
 *
 * <p>{@link OldCheckpoint} reads the format of 0.2.0.
 */
public final class Checkpoint implements AutoCloseable {
    private static final String DEFINITION = "/table";
    private static final String FOOTPRINT = "/footprint";
    private static final String DONE = ".done";
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String FIRST_RUN = "first-run";
    private static final int UNLOCK_MILLIS = 5000;

    /** @param context a hash of all that decides the line's meaning, besides its text */
    record Beginning(String state, String context) {}

    private final Store store;
    private final Map<String, Baseline> baselines = new ConcurrentHashMap<>();
    private volatile String firstRun = System.currentTimeMillis() + "-" + UUID.randomUUID();
    private volatile Optional<FolderLock> lock = Optional.empty();
    private volatile Overtaking overtaking;

    /** The folder is local or in HDFS, and is made by {@link #lock}. */
    public Checkpoint(Configuration hadoop, String folder) throws IOException {
        store = Store.at(TableFiles.qualified(hadoop, folder).toUri(), () -> hadoop);
        overtaking = new Overtaking(store, List.of(), Map.of());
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
            if (lock.isPresent() && old().hasLines()) {
                tell.accept(OldCheckpoint.NOTICE);
            }
        }
        if (noted(FIRST_RUN).isEmpty()
                && !old().hasLines()
                && store.names().stream().anyMatch(name -> name.endsWith(".begun"))) {
            throw new EvenJoinException(
                    ErrorCode.BAD_OPTION,
                    "The checkpoint " + store.root() + " has lost its empty folders, which say what is done.",
                    "Restore it with those. Or take the finished lines out of the batch, and use a new checkpoint.");
        }
        noteOnce(FIRST_RUN, firstRun, Optional.empty());
        firstRun = noted(FIRST_RUN).orElseThrow();
    }

    /** Tells it all the lines that the batch has now. Call it before any of them runs. */
    public void noteLines(List<LineRecord> lines) throws IOException {
        overtaking = Overtaking.in(this, store, lines);
    }

    OldCheckpoint old() {
        return new OldCheckpoint(store);
    }

    Overtaking overtaking() {
        return overtaking;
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

    void begin(String key, Beginning beginning, Footprint footprint) throws IOException {
        noteOnce(key + ".begun", beginning.state() + "-" + beginning.context(), Optional.of(footprint));
    }

    /** Empty unless the line has begun. An older version recorded none. */
    Optional<Footprint> footprint(String key) throws IOException {
        Optional<String> state = noted(key + ".begun");
        Optional<byte[]> json =
                state.isEmpty() ? Optional.empty() : store.read(key + ".begun/" + state.get() + FOOTPRINT);
        return json.isEmpty()
                ? Optional.empty()
                : Optional.of(JSON.readValue(json.get(), StoredFootprint.class).live());
    }

    List<String> doneKeys() throws IOException {
        return store.names().stream()
                .filter(name -> name.endsWith(DONE))
                .map(name -> name.substring(0, name.length() - DONE.length()))
                .toList();
    }

    String pathOf(String key) {
        return store.root().toString().replaceFirst("/?$", "/") + key;
    }

    boolean isDone(String key) throws IOException {
        return store.exists(key + DONE);
    }

    Optional<String> definition(String key) throws IOException {
        return store.read(key + DONE + DEFINITION).map(bytes -> new String(bytes, UTF_8));
    }

    /** Marks the line as done, by one rename. A second call changes nothing. */
    void finish(String key, Optional<String> definition) throws IOException {
        String draft = "." + UUID.randomUUID();
        store.makeFolder(draft);
        if (definition.isPresent()) {
            write(draft, DEFINITION, definition.get().getBytes(UTF_8));
        }
        publish(draft, key + DONE);
    }

    private Optional<String> noted(String folder) throws IOException {
        return store.list(folder).stream()
                .flatMap(List::stream)
                .map(Store.Entry::name)
                .findFirst();
    }

    /** Makes a folder whose only entry has the value as its name, unless that folder exists. */
    private void noteOnce(String folder, String value, Optional<Footprint> footprint) throws IOException {
        if (noted(folder).isEmpty()) {
            String draft = "." + UUID.randomUUID();
            store.makeFolder(draft);
            store.makeFolder(draft + "/" + value);
            if (footprint.isPresent()) {
                write(draft + "/" + value, FOOTPRINT, JSON.writeValueAsBytes(StoredFootprint.of(footprint.get())));
            }
            store.force(draft);
            publish(draft, folder);
        }
    }

    private void write(String folder, String name, byte[] content) throws IOException {
        try (OutputStream file = store.create(folder + name)) {
            file.write(content);
        }
        store.listDurable(folder);
    }

    private void publish(String draft, String folder) throws IOException {
        if (!store.rename(draft, folder)) {
            store.delete(draft);
        }
        store.force("");
    }
}
