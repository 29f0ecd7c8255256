package io.evenjoin.spark.delta;

import io.evenjoin.storage.tableformat.ObjectStore;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.spark.util.SerializableConfiguration;

/** An object store through Hadoop's client for it, which Delta uses too. */
record HadoopObjects(SerializableConfiguration hadoop) implements ObjectStore {
    @Override
    public OutputStream create(String location) throws IOException {
        // The name is new, and to overwrite spares the request that would check it.
        return filesOf(location).create(new Path(location), true);
    }

    @Override
    public boolean exists(String location) throws IOException {
        return filesOf(location).exists(new Path(location));
    }

    @Override
    public void delete(String location) throws IOException {
        filesOf(location).delete(new Path(location), false);
    }

    @Override
    public List<String> list(String folder) throws IOException {
        try {
            return Stream.of(filesOf(folder).listStatus(new Path(folder)))
                    .map(file -> file.getPath().getName())
                    .toList();
        } catch (FileNotFoundException empty) {
            return List.of();
        }
    }

    private FileSystem filesOf(String location) throws IOException {
        return new Path(location).getFileSystem(hadoop.value());
    }
}
