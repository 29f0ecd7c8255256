package io.evenjoin.iceberg.catalog;

import io.evenjoin.storage.store.DurableFolder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.iceberg.hadoop.HadoopFileIO;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.ResolvingFileIO;

/**
 * Iceberg's {@code FileIO}, changed to force local and HDFS files to disk. Iceberg never forces them, so after a power
 * loss a catalog could point to lost metadata, and the table would be lost with all its history.
 */
public final class DurableFileIO extends ResolvingFileIO {
    private static final long serialVersionUID = 1;

    /** The same for a catalog that wants Hadoop's clients for every store. */
    public static final class OverHadoop extends HadoopFileIO {
        private static final long serialVersionUID = 1;

        @Override
        public OutputFile newOutputFile(String location) {
            return forced(location, this, getConf()).orElseGet(() -> super.newOutputFile(location));
        }
    }

    /** The class to use for the one that a catalog names, if any. Iceberg's others are for object stores, and stay. */
    static String inPlaceOf(String named) {
        if (named == null || named.equals(ResolvingFileIO.class.getName())) {
            return DurableFileIO.class.getName();
        }
        if (named.equals(HadoopFileIO.class.getName())) {
            return OverHadoop.class.getName();
        }
        return named.startsWith("org.apache.iceberg.") ? named : ForcingFileIO.class.getName();
    }

    @Override
    public OutputFile newOutputFile(String location) {
        return forced(location, this, getConf()).orElseGet(() -> super.newOutputFile(location));
    }

    private static Optional<OutputFile> forced(String location, FileIO io, Configuration hadoop) {
        try {
            return DurableFolder.at(new Path(location).getParent(), hadoop)
                    .map(folder -> new ForcedFile(folder, io.newInputFile(location), location));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record ForcedFile(DurableFolder folder, InputFile toInputFile, String location) implements OutputFile {
        @Override
        public PositionOutputStream create() {
            try {
                folder.make();
                return new CountingStream(folder.create(new Path(location).getName()));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Every name that Iceberg writes holds a random id, so there is never anything to overwrite. */
        @Override
        public PositionOutputStream createOrOverwrite() {
            return create();
        }
    }

    static class CountingStream extends PositionOutputStream {
        private final OutputStream out;
        private long position;

        CountingStream(OutputStream out) {
            this.out = out;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public void write(int oneByte) throws IOException {
            out.write(oneByte);
            position++;
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            position += length;
        }

        @Override
        public void close() throws IOException {
            out.close();
        }
    }
}
