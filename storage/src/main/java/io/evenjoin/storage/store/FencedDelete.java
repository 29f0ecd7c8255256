package io.evenjoin.storage.store;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * Deletes a folder for the holder of a lock. A delete by path could come after a pause in which the next holder has
 * made the folder anew. So each attempt renames the folder into a receiver of its own, and removes those of all earlier
 * attempts:
 *
 * <pre>
 *   make a receiver --> list the others --> check the lock --> delete the others --> rename into the receiver
 * </pre>
 *
 * An attempt that passed its check has made its receiver before any later holder's listing. So once a later attempt has
 * ended, the earlier one's rename has either happened or must fail.
 */
public final class FencedDelete {
    /** Throws if the lock is lost. */
    public interface LockCheck {
        void run() throws IOException;
    }

    private FencedDelete() {}

    /** @param id the same for all attempts at this delete */
    public static void run(Store store, String folder, String id, LockCheck requireLock) throws IOException {
        if (store.list("").isEmpty()) {
            requireLock.run();
            return;
        }
        String prefix = ".evenjoin-drop-" + id + "-";
        String receiver = prefix + UUID.randomUUID();
        store.requireDeletable(folder);
        store.makeFolder(receiver);
        Closeable deletion = () -> store.delete(receiver);
        try (deletion) {
            List<String> earlier = store.names().stream()
                    .filter(name -> name.startsWith(prefix) && !name.equals(receiver))
                    .toList();
            requireLock.run();
            for (String other : earlier) {
                store.delete(other);
            }
            if (!store.rename(folder, receiver + "/_dropped")) {
                requireLock.run();
            }
        }
        store.force("");
    }
}
