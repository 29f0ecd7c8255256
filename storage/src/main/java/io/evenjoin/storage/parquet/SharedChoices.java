package io.evenjoin.storage.parquet;

import io.evenjoin.storage.parquet.EncodingChooser.Choice;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.parquet.column.ColumnDescriptor;

/**
 * Lets the writers of a task's partition folders use each other's trials. Their rows are alike, and their chunks so small
 * that a trial for each would cost half as much as the encoding.
 */
final class SharedChoices {
    private static final int CHUNKS_PER_TRIAL = 16;

    /** Buffers of one kind have about as many rows, which repeat about as often. */
    private record Kind(ColumnDescriptor column, boolean last, int rowsLog, int repeatsLog, boolean allEqual) {
        static Kind of(ChunkEncoder chunk, boolean last) {
            LeafBuffer leaf = chunk.leaf();
            return new Kind(
                    leaf.descriptor(),
                    last,
                    Math.getExponent(leaf.definedCount()) / 2,
                    Math.getExponent(chunk.repeats()),
                    leaf.values().areAllEqual());
        }
    }

    private record Shared(Choice choice, int chunksLeft) {}

    private final Map<Kind, Shared> latest = new HashMap<>();

    Optional<Choice> take(ChunkEncoder chunk, boolean last) {
        if (!isFree(chunk)) {
            return Optional.empty();
        }
        return Optional.ofNullable(latest.computeIfPresent(
                        Kind.of(chunk, last),
                        (kind, shared) ->
                                shared.chunksLeft() == 0 ? null : new Shared(shared.choice(), shared.chunksLeft() - 1)))
                .map(Shared::choice);
    }

    /** Must be called before the chunk uses the choice. */
    void offer(ChunkEncoder chunk, boolean last, Choice choice) {
        if (isFree(chunk)) {
            latest.put(Kind.of(chunk, last), new Shared(choice, CHUNKS_PER_TRIAL - 1));
        }
    }

    /** Whether any encoding would be valid for the chunk. */
    private static boolean isFree(ChunkEncoder chunk) {
        return chunk.isNew() && !chunk.needsDictionary();
    }
}
