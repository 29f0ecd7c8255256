package io.evenjoin.storage.commit;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A {@link RunEntry} as JSON, under the rules of {@link StoredManifest}. Its file's name has the job and the state.
 *
 * @param revision see {@link Manifest#REVISION}
 */
record StoredRunEntry(
        int revision,
        int sequence,
        String id,
        String identity,
        String shape,
        String outline,
        String inputs,
        RunSources sources,
        List<String> files,
        List<String> replaced,
        String witness,
        boolean refill) {
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    static byte[] toJson(RunEntry entry) throws IOException {
        StatementKey key = entry.statement();
        return JSON.writeValueAsBytes(new StoredRunEntry(
                Manifest.REVISION,
                entry.sequence(),
                key.id(),
                key.identity(),
                key.shape(),
                key.outline(),
                key.inputs(),
                entry.sources(),
                entry.files(),
                entry.replaced(),
                entry.witness(),
                entry.isRefill()));
    }

    /** Empty if it is incomplete or damaged. */
    static Optional<StoredRunEntry> parse(byte[] json) throws IOException {
        try {
            return Optional.ofNullable(JSON.readValue(json, StoredRunEntry.class))
                    .filter(StoredRunEntry::isWhole);
        } catch (JacksonException | CharConversionException incomplete) {
            return Optional.empty();
        }
    }

    RunEntry live(String job, boolean isDone, boolean isCleared) {
        StatementKey key = new StatementKey(id, identity, shape, outline, inputs);
        return new RunEntry(
                job,
                sequence,
                key,
                Objects.requireNonNullElse(sources, RunSources.UNKNOWN),
                files,
                replaced,
                witness,
                refill,
                isDone,
                isCleared);
    }

    private boolean isWhole() {
        return Stream.of(id, identity, shape, outline, inputs, files, replaced, witness)
                .allMatch(Objects::nonNull);
    }
}
