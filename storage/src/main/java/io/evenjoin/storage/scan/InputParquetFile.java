package io.evenjoin.storage.scan;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.version.FileVersion;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.format.FileMetaData;

/**
 * An open input file. A failure to get its bytes is an {@link UncheckedIOException}, and may pass if tried again. Any
 * other failure means that the bytes are wrong.
 */
public final class InputParquetFile implements AutoCloseable {
    private static final String MAGIC = "PAR1";
    private static final String ENCRYPTED_MAGIC = "PARE";
    private static final int TAIL_BYTES = Integer.BYTES + MAGIC.length();

    private final InputFile file;
    private final Path path;
    private final Configuration hadoop;
    private final FSDataInputStream stream;

    InputParquetFile(InputFile file, Configuration hadoop) {
        this.file = file;
        this.hadoop = hadoop;
        path = new Path(file.path());
        try {
            stream = path.getFileSystem(hadoop).open(path);
        } catch (IOException failure) {
            throw explainOpening(failure);
        }
    }

    /** Asks something of a file's footer. There is no answer if the footer is encrypted. */
    public static <T> Optional<T> inspect(
            InputFile file, Configuration hadoop, Function<Footer, Optional<T>> question) {
        return inspect(file, hadoop, (open, footer) -> question.apply(footer));
    }

    static <T> Optional<T> inspect(
            InputFile file, Configuration hadoop, BiFunction<InputParquetFile, Footer, Optional<T>> question) {
        try (InputParquetFile open = new InputParquetFile(file, hadoop)) {
            try {
                return open.footer().flatMap(footer -> question.apply(open, footer));
            } catch (RuntimeException failure) {
                throw open.explain(failure);
            }
        }
    }

    /** The positions by which another reader is asked for the row groups that hold a slice. */
    public static LongSummaryStatistics rowGroupMidpoints(RowRange slice, Configuration hadoop) {
        return inspect(slice.file(), hadoop, footer -> Optional.of(footer.rowGroupMidpoints(slice)))
                .orElseThrow();
    }

    /** After Spark's reader has failed on a file: throws if that is no fault of the file's. */
    public static void explainFailureOfSpark(InputFile file, Configuration hadoop) {
        if (inspect(file, hadoop, footer -> Optional.of(footer.hasBareLz4())).orElse(false)) {
            throw new EvenJoinException(
                    ErrorCode.UNREADABLE_COLUMN,
                    file.path()
                            + " has the LZ4 of fastparquet, which Spark cannot read, and a column that only Spark can, such as one of nanoseconds.",
                    "Write it again with zstd, snappy, gzip or lz4_raw.");
        }
    }

    /** The version is checked with the file open, or another could take its name in between. */
    Optional<Footer> footer() {
        requireUnchanged();
        MalformedFileException.unless(
                file.lengthBytes() >= MAGIC.length() + TAIL_BYTES, "it is too short to be Parquet");
        ByteCursor tail = ByteCursor.allocate(TAIL_BYTES);
        read(file.lengthBytes() - TAIL_BYTES, tail.bytes(), 0, TAIL_BYTES);
        int length = tail.readInt();
        String magic = new String(tail.bytes(), tail.position(), MAGIC.length(), US_ASCII);
        if (magic.equals(ENCRYPTED_MAGIC)) {
            return Optional.empty();
        }
        MalformedFileException.unless(magic.equals(MAGIC), "it does not end as Parquet files do");
        MalformedFileException.unless(
                length > 0 && length <= file.lengthBytes() - TAIL_BYTES, "its footer is longer than it is");
        byte[] footer = new byte[length];
        read(file.lengthBytes() - TAIL_BYTES - length, footer, 0, length);
        return Optional.of(
                new Footer(Thrift.read(new FileMetaData(), new ByteArrayInputStream(footer), length, "its footer")));
    }

    long lengthBytes() {
        return file.lengthBytes();
    }

    void read(long position, byte[] target, int offset, int length) {
        try {
            stream.seek(position);
            stream.readFully(target, offset, length);
        } catch (EOFException truncated) {
            throw new MalformedFileException("it is shorter than it was listed", truncated);
        } catch (ChecksumException mismatch) {
            throw new MalformedFileException("it does not match the file system's checksum", mismatch);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    RuntimeException explain(RuntimeException failure) {
        if (failure instanceof UncheckedIOException || failure instanceof EvenJoinException) {
            return failure;
        }
        requireUnchanged();
        String reason =
                failure instanceof MalformedFileException ? failure.getMessage() : "its content cannot be decoded";
        return new EvenJoinException(
                ErrorCode.CORRUPT_INPUT,
                path + " is truncated or corrupt: " + reason + ".",
                "Write the file again, or move it out of the table.",
                failure);
    }

    EvenJoinException changed(Throwable cause) {
        return FileVersion.changed(path, cause);
    }

    private RuntimeException explainOpening(IOException failure) {
        Optional<EvenJoinException> denial = StorageFailure.deniedInput(path, failure);
        if (denial.isPresent()) {
            return denial.get();
        }
        if (failure instanceof FileNotFoundException) {
            requireUnchanged();
            // Java says this of a file that is there too, as when the process has too many open.
            return file.version() == null ? changed(failure) : new UncheckedIOException(failure);
        }
        return new UncheckedIOException(failure);
    }

    private void requireUnchanged() {
        if (file.version() != null) {
            if (file.version().lengthBytes() != file.lengthBytes()) {
                throw changed(null);
            }
            file.version().requireOf(path, hadoop);
        }
    }

    @Override
    public void close() {
        try {
            stream.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
