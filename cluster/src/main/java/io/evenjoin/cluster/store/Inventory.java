package io.evenjoin.cluster.store;

import io.evenjoin.cluster.layout.NodeFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;

/** What one coordinator holds. {@code identity} tells one cluster's store from another's, and is "" on an empty disk. */
record Inventory(String identity, Map<Part, Listing> parts) {
    static Inventory of(NodeFolder folder) throws IOException {
        Map<Part, Listing> parts = new EnumMap<>(Part.class);
        for (Part part : Part.values()) {
            parts.put(part, part.list(folder));
        }
        return new Inventory(identity(Part.JOURNAL.in(folder).resolve(Part.IDENTITY_FILE)), parts);
    }

    boolean holdsStore() {
        return !identity.isEmpty();
    }

    /** Whether any name node has ever been active on this store. */
    boolean wasUsed() {
        return parts.get(Part.JOURNAL).promise() > 0;
    }

    private static String identity(Path file) throws IOException {
        return Files.exists(file)
                ? Files.readAllLines(file).stream()
                        .filter(line -> line.startsWith("clusterID="))
                        .findFirst()
                        .orElseThrow(() -> new IOException(file + " is damaged"))
                : "";
    }
}
