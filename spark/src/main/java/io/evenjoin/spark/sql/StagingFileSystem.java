package io.evenjoin.spark.sql;

import java.io.IOException;
import java.net.URI;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/**
 * Hands Spark's writers the streams of a staging area, since they take only paths. A real path would not do: Hadoop
 * does not force such a file to disk, and would make a fenced job's staging directory again.
 */
public final class StagingFileSystem extends FileSystem {
    static final String SCHEME = "evenjoin-staging";

    @Override
    public FSDataOutputStream create(
            Path file,
            FsPermission permission,
            boolean overwrite,
            int bufferBytes,
            short replication,
            long blockBytes,
            Progressable progress)
            throws IOException {
        return TaskFiles.ofThisTask().create(file.getName());
    }

    @Override
    public URI getUri() {
        return URI.create(SCHEME + ":///");
    }

    @Override
    public Path getWorkingDirectory() {
        return new Path(getUri());
    }

    @Override
    public void setWorkingDirectory(Path folder) {}

    @Override
    public FSDataInputStream open(Path file, int bufferBytes) {
        throw onlyCreates();
    }

    @Override
    public FSDataOutputStream append(Path file, int bufferBytes, Progressable progress) {
        throw onlyCreates();
    }

    @Override
    public boolean rename(Path from, Path to) {
        throw onlyCreates();
    }

    @Override
    public boolean delete(Path path, boolean recursive) {
        throw onlyCreates();
    }

    @Override
    public FileStatus[] listStatus(Path folder) {
        throw onlyCreates();
    }

    @Override
    public boolean mkdirs(Path folder, FsPermission permission) {
        throw onlyCreates();
    }

    @Override
    public FileStatus getFileStatus(Path path) {
        throw onlyCreates();
    }

    private static UnsupportedOperationException onlyCreates() {
        return new UnsupportedOperationException("A writer may only create files in a staging area");
    }
}
