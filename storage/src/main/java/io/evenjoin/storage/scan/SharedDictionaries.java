package io.evenjoin.storage.scan;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The decoded dictionaries of a row group that several tasks read parts of. They are dropped when the last has left it. */
final class SharedDictionaries {
    private static final Map<Key, SharedDictionaries> IN_USE = new HashMap<>();

    /** Tasks have one index only if they belong to one scan, and have seen the same footer. */
    private record Key(FooterIndex file, long firstChunkStart) {}

    private static final class Slot {
        final Turns turns = new Turns();
        volatile DecodedDictionary.Content content;
    }

    private final Key key;
    private final Map<Long, Slot> byChunkStart = new ConcurrentHashMap<>();
    private int readers;

    private SharedDictionaries(Key key) {
        this.key = key;
    }

    static SharedDictionaries join(FooterIndex file, long firstChunkStart) {
        synchronized (IN_USE) {
            SharedDictionaries shared = IN_USE.computeIfAbsent(new Key(file, firstChunkStart), SharedDictionaries::new);
            shared.readers++;
            return shared;
        }
    }

    void leave() {
        synchronized (IN_USE) {
            if (--readers == 0) {
                IN_USE.remove(key);
                byChunkStart.clear();
            }
        }
    }

    /** @param decode is called unless another task has decoded this column chunk's dictionary */
    DecodedDictionary.Content get(long chunkStart, Supplier<DecodedDictionary.Content> decode) {
        Slot slot = byChunkStart.computeIfAbsent(chunkStart, any -> new Slot());
        return slot.turns.take(() -> {
            if (slot.content == null) {
                slot.content = decode.get();
            }
            return slot.content;
        });
    }
}
