package io.evenjoin.spark.iceberg;

import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.tableformat.ObjectStore;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.SupportsPrefixOperations;

/** An object store through a table's own client, which has the credentials that its catalog gave it. */
public record IcebergObjects(FileIO io) implements ObjectStore {
    @Override
    public OutputStream create(String location) {
        // The name is new. To check that would need the right to list, without which S3 answers 403 and not 404.
        return io.newOutputFile(location).createOrOverwrite();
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
    public List<String> list(String folder) {
        List<String> names = new ArrayList<>();
        if (io instanceof SupportsPrefixOperations listing) {
            listing.listPrefix(folder + "/").forEach(file -> names.add(DataFile.baseName(file.location())));
        }
        return names;
    }
}
