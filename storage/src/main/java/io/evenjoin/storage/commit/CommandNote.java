package io.evenjoin.storage.commit;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A {@link RunCommand} in a {@link RunRecord}. Its fields are stored as JSON, under the rules of {@link StoredManifest}.
 *
 * @param attempt the id of its try
 * @param statement equal for two overwrites by the same rows, or "" if that is not known
 * @param hasId false if the run's session had unset the id for it
 * @param removes whether it has removed rows, or was about to
 * @param removesOthers whether the run has added to the target, and this has removed all its rows, also those of others
 * @param position that of the target's {@link Loads} before the command
 * @param replaced the partitions in which it has left no rows but its own
 * @param files those that it has added
 */
record CommandNote(
        String attempt,
        String statement,
        boolean hasId,
        RunSources sources,
        boolean removes,
        boolean removesOthers,
        String position,
        List<String> replaced,
        Set<String> files) {
    private static final ObjectMapper JSON = new ObjectMapper()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    static CommandNote beforeDeletion(RunAttempt attempt) {
        return new CommandNote(attempt.id(), "", true, RunSources.now(List.of()), true, false, "", List.of(), Set.of());
    }

    /** Empty if its driver has died while writing it. */
    static Optional<CommandNote> parse(byte[] json) throws IOException {
        try {
            return Optional.ofNullable(JSON.readValue(json, CommandNote.class));
        } catch (JacksonException | CharConversionException incomplete) {
            return Optional.empty();
        }
    }

    byte[] toJson() throws IOException {
        return JSON.writeValueAsBytes(this);
    }

    boolean isOf(RunAttempt other) {
        return attempt.equals(other.id());
    }
}
