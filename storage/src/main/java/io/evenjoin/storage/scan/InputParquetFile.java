package io.evenjoin.storage.scan;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.StorageFailure;
import io.evenjoin.storage.scan.OpenedObjects.Opened;
import io.evenjoin.storage.version.FileVersion;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.parquet.Version;

/**
 * An open Parquet input file. A failed read is an {@link UncheckedIOException}, and may succeed on a retry. Any other
 * failure means that the file's content is wrong.
 */
public final class InputParquetFile implements AutoCloseable {
    private static final String MAGIC = "PAR1";
    private static final String ENCRYPTED_MAGIC = "PARE";
    private static final int TAIL_BYTES = Integer.BYTES + MAGIC.length();

    /** This many bytes of a file's end are read at once, so that most footers take one request and not two. */
    private static final int USUAL_FOOTER_BYTES = 32 << 10;

    /** An object store sends this much in a fraction of the time that a second request would take. */
    private static final int USUAL_OBJECT_FOOTER_BYTES = 256 << 10;

    private final InputFile file;
    private final Path path;
    private final Configuration hadoop;
    private final FileBytes bytes;
    private final StreamReuse reuse;
    private final boolean prefetches;
    private final ChunkPrefetcher prefetcher;
    private final Optional<Opened> earlier;
    private final SharedFile shared;
    private final GroupMemory memory;

    InputParquetFile(InputFile file, Configuration hadoop) {
        this(file, hadoop, GroupMemory.UNCHARGED);
    }

    InputParquetFile(InputFile file, Configuration hadoop, GroupMemory memory) {
        this.memory = memory;
        this.file = file;
        this.hadoop = hadoop;
        path = new Path(file.path());
        reuse = new StreamReuse(file, hadoop);
        shared = SharedFile.of(file, hadoop);
        prefetches = ChunkPrefetcher.isUsedFor(file, hadoop);
        earlier = prefetches ? OpenedObjects.find(file, hadoop) : Optional.empty();
        try {
            Optional<FileBytes> idle = reuse.take();
            bytes = idle.isPresent() ? idle.get() : FileBytes.open(path, earlier.flatMap(Opened::status), hadoop);
        } catch (IOException failure) {
            throw explainOpening(failure);
        }
        prefetcher =
                new ChunkPrefetcher(bytes, prefetches ? OpenedObjects.expectsAllSets(hadoop) : new AtomicBoolean());
    }

    /** Opens a file and applies a function to its footer. Empty if the footer is encrypted. */
    public static <T> Optional<T> inspect(
            InputFile file, Configuration hadoop, Function<Footer, Optional<T>> function) {
        return inspect(file, hadoop, (open, footer) -> function.apply(footer));
    }

    static <T> Optional<T> inspect(
            InputFile file, Configuration hadoop, BiFunction<InputParquetFile, Footer, Optional<T>> function) {
        try (InputParquetFile open = new InputParquetFile(file, hadoop)) {
            try {
                return open.footer().flatMap(footer -> function.apply(open, footer));
            } catch (RuntimeException failure) {
                throw open.explain(failure);
            }
        }
    }

    /** The byte positions by which Spark's reader selects the row groups that hold a row range. */
    public static LongSummaryStatistics rowGroupMidpoints(RowRange range, Configuration hadoop) {
        return inspect(range.file(), hadoop, footer -> Optional.of(footer.rowGroupMidpoints(range)))
                .orElseThrow();
    }

    /**
     * Called after Spark's reader has failed on a file. Throws a clear error if the file is valid but Spark cannot read
     * it.
     */
    public static void explainFailureOfSpark(InputFile file, Configuration hadoop) {
        if (inspect(file, hadoop, footer -> Optional.of(footer.hasRawLz4())).orElse(false)) {
            throw new EvenJoinException(
                    ErrorCode.UNREADABLE_COLUMN,
                    file.path()
                            + " has the LZ4 of fastparquet, which Spark cannot read, and a column that only Spark can, such as a time of day.",
                    "Write it again with zstd, snappy, gzip or lz4_raw.");
        }
    }

    /** Reads the footer. The version is checked after opening, or another file could take the name in between. */
    Optional<Footer> footer() {
        if (!readsListedBlocks()) {
            requireUnchanged(bytes.pinned());
        }
        reuse.allow();
        return earlier.map(opened -> new Footer(opened.footer())).or(this::readFooter);
    }

    private Optional<Footer> readFooter() {
        MalformedFileException.check(
                file.lengthBytes() >= MAGIC.length() + TAIL_BYTES, "it is too short to be Parquet");
        byte[] end = readLast(
                Math.min(file.lengthBytes(), bytes.isObject() ? USUAL_OBJECT_FOOTER_BYTES : USUAL_FOOTER_BYTES));
        int length = ByteBuffer.wrap(end).order(LITTLE_ENDIAN).getInt(end.length - TAIL_BYTES);
        String magic = new String(end, end.length - MAGIC.length(), MAGIC.length(), US_ASCII);
        if (magic.equals(ENCRYPTED_MAGIC)) {
            return Optional.empty();
        }
        MalformedFileException.check(magic.equals(MAGIC), "it does not end as Parquet files do");
        MalformedFileException.check(
                length > 0 && length <= file.lengthBytes() - TAIL_BYTES, "its footer is longer than it is");
        int footerEnd = end.length - TAIL_BYTES;
        Footer footer = new Footer(shared.index(
                length, Arrays.copyOfRange(end, Math.max(0, footerEnd - length), footerEnd), () -> {
                    byte[] whole = new byte[length];
                    read(file.lengthBytes() - TAIL_BYTES - length, whole, 0, length);
                    return whole;
                }));
        if (prefetches) {
            OpenedObjects.keep(file, hadoop, new Opened(bytes.pinned(), footer.index(), new AtomicBoolean()));
        }
        return Optional.of(footer);
    }

    private byte[] readLast(long count) {
        byte[] last = new byte[Math.toIntExact(count)];
        read(file.lengthBytes() - count, last, 0, last.length);
        return last;
    }

    /** @param look reads a page's header, unless an earlier task has done so */
    boolean hasVersion1Pages(BooleanSupplier look) {
        AtomicBoolean known = earlier.map(Opened::hasVersion1Pages).orElseGet(AtomicBoolean::new);
        if (!known.get() && look.getAsBoolean()) {
            known.set(true);
        }
        return known.get();
    }

    GroupMemory memory() {
        return memory;
    }

    long lengthBytes() {
        return file.lengthBytes();
    }

    /**
     * Says what will be read next, for a {@link ChunkPrefetcher}.
     *
     * @param groups gives the spans of each set of columns, for each row group in the order of reading
     */
    void announce(Supplier<List<List<List<ByteSpan>>>> groups, long budgetBytes) {
        if (prefetches) {
            List<List<List<ByteSpan>>> spans = groups.get();
            boolean inside = spans.stream().flatMap(List::stream).allMatch(this::areInside);
            prefetcher.announce(inside ? spans : List.of(), budgetBytes);
        }
    }

    /** The same for spans that are read in the file's order, by a reader whose memory nobody is charged for. */
    void announceInOrder(Stream<ByteSpan> spans) {
        if (prefetches) {
            List<ByteSpan> all = spans.toList();
            prefetcher.announceInOrder(areInside(all) ? all : List.of(), ChunkPrefetcher.SMALL_BUDGET_BYTES);
        }
    }

    /** A damaged footer is left to the reader's checks. */
    private boolean areInside(List<ByteSpan> spans) {
        return spans.stream()
                .allMatch(span -> 0 <= span.start() && span.start() < span.end() && span.end() <= lengthBytes());
    }

    /** The memory of what has been fetched ahead. */
    long heldBytes() {
        return prefetcher.heldBytes();
    }

    void read(long position, byte[] target, int offset, int length) {
        try {
            prefetcher.read(position, target, offset, length);
        } catch (FileNotFoundException gone) {
            // Some clients of object stores send no request until the first read.
            throw explainOpening(gone);
        } catch (EOFException truncated) {
            throw new MalformedFileException("it is shorter than it was listed", truncated);
        } catch (ChecksumException mismatch) {
            throw new MalformedFileException("it does not match the file system's checksum", mismatch);
        } catch (IOException failure) {
            if (bytes.pinned().isPresent()) {
                // The store may have refused the etag.
                OpenedObjects.forget(file, hadoop);
                requireUnchanged();
            }
            throw new UncheckedIOException(failure);
        }
    }

    RuntimeException explain(RuntimeException failure) {
        reuse.forbid();
        if (failure instanceof UncheckedIOException || failure instanceof EvenJoinException) {
            return failure;
        }
        requireUnchanged();
        String reason =
                failure instanceof MalformedFileException ? failure.getMessage() : "its content cannot be decoded";
        return UnknownFeatures.behind(failure, path)
                .filter(unknown -> !isWrittenByThisLibrary())
                .orElseGet(() -> new EvenJoinException(
                        ErrorCode.CORRUPT_INPUT,
                        path + " is truncated or corrupt: " + reason + ".",
                        "Write the file again, or move it out of the table.",
                        failure));
    }

    /** Such a file can hold nothing newer. This searches the footer's bytes, since they may not parse. */
    private boolean isWrittenByThisLibrary() {
        byte[] end = readLast(Math.min(file.lengthBytes(), USUAL_FOOTER_BYTES));
        return new String(end, US_ASCII).contains(Version.FULL_VERSION);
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
            // Java also throws this for a file that exists, such as when the process has too many open files.
            return file.version() == null ? changed(failure) : new UncheckedIOException(failure);
        }
        return new UncheckedIOException(failure);
    }

    private boolean readsListedBlocks() {
        FileVersion listed = file.version();
        return listed != null
                && listed.lengthBytes() == file.lengthBytes()
                && Failable.getAsBoolean(() -> listed.isReadBy(bytes.stream()));
    }

    private void requireUnchanged() {
        requireUnchanged(Optional.empty());
    }

    private void requireUnchanged(Optional<FileStatus> known) {
        if (file.version() != null) {
            if (file.version().lengthBytes() != file.lengthBytes()) {
                throw changed(null);
            }
            known.ifPresentOrElse(
                    found -> file.version().require(path, Failable.call(() -> FileVersion.ofListed(found))),
                    () -> file.version().requireOf(path, hadoop));
        }
    }

    @Override
    public void close() {
        try {
            prefetcher.release();
            reuse.keepOrClose(bytes);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
