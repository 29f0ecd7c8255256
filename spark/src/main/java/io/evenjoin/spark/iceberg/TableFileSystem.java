package io.evenjoin.spark.iceberg;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.apache.commons.lang3.function.FailableSupplier;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.util.SerializationUtil;

/**
 * Presents a table's own client, with the credentials that its catalog gave it, as a read-only file system of Hadoop's.
 * Our reader and Spark's then both read through it. It serves a scheme only in the settings of one scan.
 */
public final class TableFileSystem extends FileSystem {
    /** Spark hides the value of a setting that has "secret" in its name. */
    private static final String CLIENT = "evenjoin.iceberg.client.secret";

    private static final int MAX_CLIENTS = 32;

    /** By their serialised form, so that the tasks of a process share their connections. */
    @SuppressWarnings("serial")
    private static final Map<String, FileIO> CLIENTS =
            Collections.synchronizedMap(new LinkedHashMap<>(MAX_CLIENTS, 0.75f, true) {
                /** A task may still use it. Iceberg closes a client once it is garbage. */
                @Override
                protected boolean removeEldestEntry(Map.Entry<String, FileIO> eldest) {
                    return size() > MAX_CLIENTS;
                }
            });

    private URI root;

    /** The Hadoop settings that hold a client, and have it read all files of these schemes. */
    static Map<String, String> settings(FileIO client, Set<String> schemes) {
        Map<String, String> settings = new HashMap<>(Map.of(CLIENT, SerializationUtil.serializeToBase64(client)));
        for (String scheme : schemes) {
            settings.put("fs." + scheme + ".impl", TableFileSystem.class.getName());
            settings.put("fs." + scheme + ".impl.disable.cache", "true");
        }
        return settings;
    }

    static FileIO clientIn(Configuration hadoop) {
        return CLIENTS.computeIfAbsent(hadoop.getRaw(CLIENT), SerializationUtil::deserializeFromBase64);
    }

    /** Iceberg's clients throw unchecked exceptions, which a reader would take for signs of a corrupt file. */
    static <T> T request(FailableSupplier<T, IOException> call) throws IOException {
        try {
            return call.get();
        } catch (NotFoundException missing) {
            throw (IOException) new FileNotFoundException(missing.getMessage()).initCause(missing);
        } catch (RuntimeException failure) {
            throw new IOException(failure);
        }
    }

    @Override
    public void initialize(URI uri, Configuration hadoop) throws IOException {
        super.initialize(uri, hadoop);
        setConf(hadoop);
        root = uri.resolve("/");
    }

    @Override
    public URI getUri() {
        return root;
    }

    @Override
    public FSDataInputStream open(Path file, int bufferBytes) throws IOException {
        return new FSDataInputStream(new TableFileStream(
                file,
                request(() -> clientIn(getConf()).newInputFile(file.toString()).newStream())));
    }

    @Override
    public FileStatus getFileStatus(Path file) throws IOException {
        long length =
                request(() -> clientIn(getConf()).newInputFile(file.toString()).getLength());
        return new FileStatus(length, false, 0, 0, 0, file);
    }

    @Override
    public Path getWorkingDirectory() {
        return new Path(root);
    }

    @Override
    public void setWorkingDirectory(Path folder) {
        throw onlyReads();
    }

    @Override
    public FileStatus[] listStatus(Path folder) {
        throw onlyReads();
    }

    @Override
    public FSDataOutputStream create(
            Path file,
            FsPermission mode,
            boolean overwrite,
            int buffer,
            short copies,
            long block,
            Progressable progress) {
        throw onlyReads();
    }

    @Override
    public FSDataOutputStream append(Path file, int buffer, Progressable progress) {
        throw onlyReads();
    }

    @Override
    public boolean rename(Path from, Path to) {
        throw onlyReads();
    }

    @Override
    public boolean delete(Path path, boolean recursive) {
        throw onlyReads();
    }

    @Override
    public boolean mkdirs(Path folder, FsPermission mode) {
        throw onlyReads();
    }

    private static UnsupportedOperationException onlyReads() {
        return new UnsupportedOperationException("A scan of an Iceberg table only reads files");
    }
}
