package io.evenjoin.cluster.store;

import io.evenjoin.cluster.layout.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;

/**
 * The state of one coordinator's store, as it is sent to the others.
 *
 * @param identity the HDFS cluster id, or "" on an empty disk
 * @param secretSince the text of {@link NodeFolder#secretSince}, or "" if there is none
 */
record StoreState(String identity, Map<StoreDirectory, DirectoryState> parts, String secretSince) {
    static StoreState of(NodeFolder folder) throws IOException {
        Map<StoreDirectory, DirectoryState> parts = new EnumMap<>(StoreDirectory.class);
        for (StoreDirectory directory : StoreDirectory.values()) {
            parts.put(directory, directory.list(folder));
        }
        boolean isFormatted = parts.get(StoreDirectory.JOURNAL).files().contains(StoreDirectory.IDENTITY_FILE);
        String secretSince = StoreFiles.exists(folder.secretSince()) ? Files.readString(folder.secretSince()) : "";
        return new StoreState(isFormatted ? identity(folder) : "", parts, secretSince);
    }

    boolean holdsStore() {
        return !identity.isEmpty();
    }

    /** Whether any name node has ever been active on this store. */
    boolean wasUsed() {
        return parts.get(StoreDirectory.JOURNAL).promise() > 0;
    }

    private static String identity(NodeFolder folder) throws IOException {
        Path file = StoreDirectory.JOURNAL.in(folder).resolve(StoreDirectory.IDENTITY_FILE);
        return Files.readAllLines(file).stream()
                .filter(line -> line.startsWith("clusterID="))
                .findFirst()
                .orElseThrow(() -> new IOException(file + " is damaged"));
    }
}
