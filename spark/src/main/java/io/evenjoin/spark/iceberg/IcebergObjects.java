package io.evenjoin.spark.iceberg;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.tableformat.ObjectStore;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** An object store through a table's own client, which has the credentials that its catalog gave it. */
public record IcebergObjects(FileIO io) implements ObjectStore {
    @Override
    public OutputStream create(String location) {
        return io.newOutputFile(location).create();
    }

    @Override
    public boolean exists(String location) {
        return io.newInputFile(location).exists();
    }

    @Override
    public void delete(String location) {
        io.deleteFile(location);
    }

    @Override
    public Map<String, Long> list(String folder) {
        Map<String, Long> sizes = new HashMap<>();
        if (io instanceof SupportsPrefixOperations listing) {
            listing.listPrefix(folder + "/")
                    .forEach(file -> sizes.put(DataFile.baseName(file.location()), file.size()));
        }
        return sizes;
    }
}
