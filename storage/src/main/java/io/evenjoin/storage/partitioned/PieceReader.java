package io.evenjoin.storage.partitioned;

import io.evenjoin.storage.partitioned.ParkedRows.Piece;
import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads the bytes of one task's {@link ParkedRows}. Its folders are neighbours in every parked file, so one request
 * fetches the pieces of many.
 */
public final class PieceReader {
    /** What is fetched ahead of all files together. */
    public static final int READ_AHEAD_BYTES = 16 << 20;

    private final Store store;
    private final String folder;
    private final Map<String, Long> ends = new HashMap<>();
    private final Map<String, Fetched> fetched = new HashMap<>();

    @SuppressWarnings("ArrayRecordComponent")
    private record Fetched(long offset, byte[] bytes) {
        boolean has(Piece piece) {
            return offset <= piece.offset() && piece.offset() + piece.length() <= offset + bytes.length;
        }
    }

    /** @param folder where the parked files are */
    public PieceReader(Store store, String folder, List<Piece> pieces) {
        this.store = store;
        this.folder = folder;
        pieces.forEach(piece -> ends.merge(piece.file(), piece.offset() + piece.length(), Math::max));
    }

    public byte[] read(Piece piece) throws IOException {
        Fetched held = fetched.get(piece.file());
        if (held == null || !held.has(piece)) {
            int ahead = (int) Math.min(READ_AHEAD_BYTES / ends.size(), ends.get(piece.file()) - piece.offset());
            byte[] bytes = store.read(folder + "/" + piece.file(), piece.offset(), Math.max(ahead, piece.length()));
            if (bytes.length == piece.length()) {
                return bytes;
            }
            held = new Fetched(piece.offset(), bytes);
            fetched.put(piece.file(), held);
        }
        int from = (int) (piece.offset() - held.offset());
        return Arrays.copyOfRange(held.bytes(), from, from + piece.length());
    }
}
