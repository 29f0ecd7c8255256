package io.evenjoin.iceberg.write;

import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.commit.StagingArea;
import io.evenjoin.storage.parquet.FileSource;
import io.evenjoin.storage.parquet.NewFile;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.StreamSupport;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.FileInfo;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** One job's folder in a table. Its files never move: those that the snapshot names are the result. */
record JobFiles(FileIO io, String folder) implements StagingArea {
    @Override
    public FileSource filesOf(FileKind kind, String attemptName) {
        AtomicInteger files = new AtomicInteger();
        return () -> {
            String name = kind.name(attemptName + "-" + files.getAndIncrement());
            return new NewFile(name, io.newOutputFile(location(name)).create());
        };
    }

    @Override
    public long writtenBytes() {
        return io instanceof SupportsPrefixOperations listing
                ? StreamSupport.stream(listing.listPrefix(folder + "/").spliterator(), false)
                        .mapToLong(FileInfo::size)
                        .sum()
                : 0;
    }

    @Override
    public boolean isLocal() {
        return false;
    }

    String location(String name) {
        return folder + "/" + name;
    }

    void deleteAllBut(Set<String> names) {
        if (io instanceof SupportsPrefixOperations listing) {
            for (FileInfo file : listing.listPrefix(folder + "/")) {
                if (!names.contains(nameOf(file.location()))) {
                    io.deleteFile(file.location());
                }
            }
        }
    }

    void delete() {
        if (io instanceof SupportsPrefixOperations listing) {
            listing.deletePrefix(folder + "/");
        }
    }

    static String nameOf(String location) {
        return location.substring(location.lastIndexOf('/') + 1);
    }
}
