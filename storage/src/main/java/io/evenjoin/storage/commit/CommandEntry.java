package io.evenjoin.storage.commit;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * A finished {@link RunCommand} in a {@link RunRecord}. Its fields are stored as JSON, under the rules of {@link StoredManifest}.
 *
 * @param id kept when the command runs again, with a higher {@code repeat}
 * @param sequence higher than that of the run's earlier commands
 * @param files those of the run that the target had afterwards
 * @param removed those of the run that it took away
 * @param others a hash of the names of the target's other files
 * @param writes the jobs of the {@link RunEntry RunEntries} that its try had passed by its end
 * @param resets whether it has discarded all that the run had written, which marks a scratch table
 */
record CommandEntry(
        String id,
        int repeat,
        int sequence,
        String identity,
        String scope,
        Set<String> files,
        Set<String> removed,
        String others,
        Set<String> writes,
        boolean leftTarget,
        boolean resets) {
    private static final String SUFFIX = ".command";
    private static final ObjectMapper JSON = new ObjectMapper()
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    /** The last run of each command, oldest command first. */
    static List<CommandEntry> allIn(RunRecord record) throws IOException {
        Map<String, CommandEntry> latest = new HashMap<>();
        for (Map.Entry<String, byte[]> file : record.notes(SUFFIX).entrySet()) {
            try {
                CommandEntry entry = JSON.readValue(file.getValue(), CommandEntry.class);
                latest.merge(entry.id, entry, BinaryOperator.maxBy(Comparator.comparingInt(CommandEntry::repeat)));
            } catch (JacksonException | CharConversionException e) {
                throw record.damaged(file.getKey());
            }
        }
        return latest.values().stream()
                .sorted(Comparator.comparingInt(CommandEntry::sequence))
                .toList();
    }

    /** For the record of a table's folder, if the entry is in that of its name. No command is taken for this one. */
    CommandEntry withOnlyItsFiles() {
        return new CommandEntry(id, repeat, -1, "", "", files, Set.of(), others, Set.of(), leftTarget, false);
    }

    void addTo(RunRecord record) throws IOException {
        record.addNote("_" + id + "-" + repeat + SUFFIX, JSON.writeValueAsBytes(this));
    }
}
