package io.evenjoin.storage.commit;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.evenjoin.storage.commit.Statement.Digest;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.store.Store;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * What an {@link InPlaceCommit} is about to do. It is written to the {@link JobFolder} before the first move, for the
 * job that may have to clean up after this one.
 *
 * @param statement the text of the statement's {@link Digest}. It is empty if no rerun need complete these moves.
 * @param identity that of the digest, or null before version 0.4.
 * @param replaced the partition folders to replace; none for an append
 * @param replacedContent a digest of what these hold, if the statement has a digest
 * @param table the table whose catalog must be told of them; see {@link PendingCatalog}. Empty if there is none.
 */
record Moves(String statement, String identity, List<String> replaced, String replacedContent, String table) {
    private static final ObjectMapper JSON =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    static Moves of(Optional<Digest> digest, List<String> replaced, String table) {
        return new Moves(
                digest.map(Digest::text).orElse(""),
                digest.map(Digest::identity).orElse(""),
                replaced,
                "",
                table);
    }

    Moves replacing(String content) {
        return new Moves(statement, identity, replaced, content, table);
    }

    /**
     * Reads a job's moves. Empty if the file is missing or incomplete, which unless a disk has damaged it means that no file
     * has moved, or all have.
     */
    static Optional<Moves> read(Store store, String file) throws IOException {
        Optional<byte[]> json = store.read(file);
        try {
            StoredMoves moves = json.isPresent() ? JSON.readValue(json.get(), StoredMoves.class) : null;
            return Optional.ofNullable(moves).map(StoredMoves::live).filter(Moves::isValid);
        } catch (JacksonException | CharConversionException incomplete) {
            return Optional.empty();
        }
    }

    byte[] toJson() throws IOException {
        return JSON.writeValueAsBytes(StoredMoves.of(this));
    }

    boolean replacesPartitions() {
        return !replaced.isEmpty();
    }

    /**
     * Whether one of the folders that these moves replace would get one of the other job's files, or lies in a folder
     * that the other job replaces.
     */
    boolean overlaps(Moves other, List<DataFile> othersFiles) {
        return replaced.stream()
                .anyMatch(folder ->
                        othersFiles.stream().anyMatch(file -> file.name().startsWith(folder + "/"))
                                || other.replaced.stream().anyMatch(outer -> (folder + "/").startsWith(outer + "/")));
    }

    /** Checks that the replaced folders lie inside the output, since anyone may have written the file. */
    private boolean isValid() {
        return statement != null
                && replaced != null
                && replaced.stream().allMatch(folder -> folder != null && PartitionFolders.isPartition(folder));
    }
}
