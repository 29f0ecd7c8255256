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
 * @param mode null in an entry of 0.4, as are the partition and the tables. Its digests of the plan are ignored.
 */
record StoredRunEntry(
        int revision,
        String id,
        String partition,
        WriteKind.Mode mode,
        String tables,
        List<String> files,
        List<String> replaced) {
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    static byte[] toJson(RunEntry entry) throws IOException {
        WriteKind kind = entry.kind().orElseThrow();
        return JSON.writeValueAsBytes(new StoredRunEntry(
                Manifest.REVISION,
                entry.name(),
                kind.partition(),
                kind.mode(),
                kind.tables(),
                entry.files(),
                entry.replaced()));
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

    RunEntry live(String job, boolean isDone) {
        Optional<WriteKind> kind = Optional.ofNullable(mode).map(any -> new WriteKind(partition, mode, tables));
        return new RunEntry(job, id, kind, files, replaced, isDone);
    }

    private boolean isWhole() {
        return Stream.of(id, files, replaced).allMatch(Objects::nonNull)
                && (mode == null || (partition != null && tables != null));
    }
}
