package io.evenjoin.spark.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.evenjoin.storage.store.Store;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;

/**
 * The durable record of how far one batch's statements have got. A statement's text cannot tell a second run from the next night's,
 * so the user does: each night has a folder of its own.
 *
 * <pre>
 *   KEY.begun/STATE-CONTEXT-ID/    the statement may have changed its target, which had that state before
 *   KEY.done/[table.sql]           it is committed. The file defines the table that it made, if the catalog forgets tables.
 * </pre>
 */
public final class Checkpoint {
    private static final String DEFINITION = "/table.sql";

    private final Store store;

    /** The folder is local or in HDFS, and is made by the first statement that begins. */
    public Checkpoint(Configuration hadoop, String folder) throws IOException {
        store = Store.at(TableFiles.qualified(hadoop, folder).toUri(), () -> hadoop);
    }

    /** The state that the first run of the statement found, if there was one. */
    Optional<String> begun(String key) throws IOException {
        return beginning(key).map(parts -> parts[0]);
    }

    /** What the statement meant then, beside its text. */
    Optional<String> context(String key) throws IOException {
        return beginning(key).map(parts -> parts[1]);
    }

    /** Equal for all runs of a statement that has begun here, and for no other. */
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
        store.makeRoot();
        store.makeFolder(key + ".begun");
        store.makeFolder(key + ".begun/" + state + "-" + context + "-" + UUID.randomUUID());
        store.force(key + ".begun");
        store.force("");
    }

    /** The path of the statement's marks, without their endings. */
    String pathOf(String key) {
        return store.root().toString().replaceFirst("/?$", "/") + key;
    }

    boolean isDone(String key) throws IOException {
        return store.exists(key + ".done");
    }

    Optional<String> definition(String key) throws IOException {
        return store.read(key + ".done" + DEFINITION).map(bytes -> new String(bytes, UTF_8));
    }

    /** May be called again. */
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
