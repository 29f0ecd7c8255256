package io.evenjoin.iceberg.catalog;

import io.evenjoin.storage.tableformat.UnforcedFiles;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.Syncable;
import org.apache.iceberg.CatalogUtil;
import org.apache.iceberg.hadoop.Configurable;
import org.apache.iceberg.hadoop.SerializableConfiguration;
import org.apache.iceberg.io.DelegatingOutputStream;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.StorageCredential;
import org.apache.iceberg.io.SupportsStorageCredentials;

/** Passes every call to the site's own {@code FileIO}, and forces each local or HDFS file that it writes, as {@link DurableFileIO} would. */
public final class ForcingFileIO implements FileIO, Configurable<Configuration>, SupportsStorageCredentials {
    /** The catalog's property that names the site's class. */
    static final String DELEGATE = "evenjoin.io-impl";

    private static final long serialVersionUID = 1;

    private SerializableConfiguration hadoop = new SerializableConfiguration(new Configuration(false));
    private StorageCredential[] credentials = {};
    private FileIO delegate;

    @Override
    public void setConf(Configuration given) {
        hadoop = new SerializableConfiguration(given);
    }

    @Override
    public void setCredentials(List<StorageCredential> given) {
        credentials = given.toArray(StorageCredential[]::new);
    }

    @Override
    public List<StorageCredential> credentials() {
        return List.of(credentials);
    }

    @Override
    public void initialize(Map<String, String> properties) {
        delegate = CatalogUtil.loadFileIO(properties.get(DELEGATE), properties, hadoop.get(), credentials());
    }

    @Override
    public Map<String, String> properties() {
        return delegate.properties();
    }

    @Override
    public InputFile newInputFile(String location) {
        return delegate.newInputFile(location);
    }

    @Override
    public InputFile newInputFile(String location, long length) {
        return delegate.newInputFile(location, length);
    }

    @Override
    public OutputFile newOutputFile(String location) {
        OutputFile file = delegate.newOutputFile(location);
        return location.matches("(/|file:|hdfs:).*") ? new ForcedFile(file, hadoop.get()) : file;
    }

    @Override
    public void deleteFile(String location) {
        delegate.deleteFile(location);
    }

    @Override
    public void close() {
        delegate.close();
    }

    private record ForcedFile(OutputFile file, Configuration hadoop) implements OutputFile {
        @Override
        public PositionOutputStream create() {
            return forced(file.create());
        }

        @Override
        public PositionOutputStream createOrOverwrite() {
            return forced(file.createOrOverwrite());
        }

        @Override
        public String location() {
            return file.location();
        }

        @Override
        public InputFile toInputFile() {
            return file.toInputFile();
        }

        /** HDFS can force only an open file. */
        private PositionOutputStream forced(PositionOutputStream out) {
            return new DurableFileIO.CountingStream(out) {
                private boolean isClosed;

                @Override
                public void close() throws IOException {
                    try (out) {
                        if (!isClosed
                                && out instanceof DelegatingOutputStream outer
                                && outer.getDelegate() instanceof Syncable open) {
                            out.flush();
                            open.hsync();
                        }
                    }
                    isClosed = true;
                    Path path = new Path(location());
                    new UnforcedFiles(List.of(path, new Path(path.getParent(), "." + path.getName() + ".crc")), hadoop)
                            .force();
                }
            };
        }
    }
}
