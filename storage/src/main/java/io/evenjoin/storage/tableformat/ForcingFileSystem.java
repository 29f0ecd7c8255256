package io.evenjoin.storage.tableformat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.EnumSet;
import java.util.List;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.AbstractFileSystem;
import org.apache.hadoop.fs.ChecksumFs;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.LocalFileSystem;
import org.apache.hadoop.fs.Options.ChecksumOpt;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.local.LocalFs;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.Progressable;

/** Hadoop's local file system, changed to force each file and its checksums to disk when the file is closed. */
public final class ForcingFileSystem extends LocalFileSystem {
    /** The same for a site that writes no checksums. */
    public static final class Raw extends RawLocalFileSystem {
        @Override
        protected OutputStream createOutputStreamWithMode(Path file, boolean append, FsPermission permission)
                throws IOException {
            FSDataOutputStream created =
                    new FSDataOutputStream(super.createOutputStreamWithMode(file, append, permission), null);
            return forcedOnClose(created, List.of(makeQualified(file)), getConf());
        }
    }

    /** The same behind Hadoop's other interface, {@code FileContext}, through which Delta writes its log. */
    public static final class ForContext extends ChecksumFs {
        static final String KEY = "fs.AbstractFileSystem.file.impl";

        private final Configuration hadoop;

        public ForContext(URI uri, Configuration hadoop) throws IOException, URISyntaxException {
            super(withoutChecksums(uri, hadoop));
            this.hadoop = hadoop;
        }

        @Override
        public FSDataOutputStream createInternal(
                Path file,
                EnumSet<CreateFlag> flags,
                FsPermission permission,
                int bufferBytes,
                short replication,
                long blockBytes,
                Progressable progress,
                ChecksumOpt checksums,
                boolean makesFolder)
                throws IOException {
            FSDataOutputStream created = super.createInternal(
                    file, flags, permission, bufferBytes, replication, blockBytes, progress, checksums, makesFolder);
            return forcedOnClose(created, List.of(makeQualified(file), makeQualified(getChecksumFile(file))), hadoop);
        }

        private static AbstractFileSystem withoutChecksums(URI uri, Configuration hadoop) throws IOException {
            Configuration plain = new Configuration(hadoop);
            plain.set(KEY, LocalFs.class.getName());
            return ((ChecksumFs) createFileSystem(uri, plain)).getRawFs();
        }
    }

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
        FSDataOutputStream created =
                super.create(file, permission, overwrite, bufferBytes, replication, blockBytes, progress);
        return forcedOnClose(created, List.of(makeQualified(file), makeQualified(getChecksumFile(file))), getConf());
    }

    private static FSDataOutputStream forcedOnClose(
            FSDataOutputStream created, List<Path> files, Configuration hadoop) {
        return new FSDataOutputStream(created, null) {
            @Override
            public void close() throws IOException {
                super.close();
                new UnforcedFiles(files, hadoop).force();
            }
        };
    }
}
