package io.evenjoin.storage.commit;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** The data files that writers have added to a table or folder. */
public interface Loads {
    /** @param partition such as {@code day=1/hour=2}, or "" in a table without partitions */
    record File(String partition, String name) {
        /** @param partitions each may leave columns out, so that "" is the whole table */
        public boolean isIn(List<String> partitions) {
            return partitions.stream()
                    .anyMatch(named -> named.isEmpty()
                            || Stream.of(named.split("/", -1))
                                    .allMatch(value -> ("/" + partition + "/").contains("/" + value + "/")));
        }
    }

    /** The end of its history so far, or "" if it has none. */
    String position();

    /** The files that have come after this position. A table leaves out its compactions, and a folder gives all that it has. */
    List<File> since(String position) throws IOException;

    /** How many files it has now. */
    long fileCount() throws IOException;

    /** Whether these columns all decide a row's partition. */
    boolean isPartitionedBy(List<String> columns);
}
