package io.evenjoin.storage.scan;

import io.evenjoin.storage.shim.VectoredRanges;
import io.evenjoin.storage.store.DaemonThreads;
import io.evenjoin.storage.store.ObjectStores;
import io.evenjoin.storage.store.StoreFailure;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.ChecksumFileSystem;
import org.apache.hadoop.fs.EtagSource;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.FutureDataInputStreamBuilder;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.client.HdfsDataInputStream;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.hadoop.util.functional.FutureIO;

/**
 * The bytes of an open file. On an object store, each read is one request for just its range.
 *
 * @param pinned the status of the only version that the stream will read, if the store's client sees to that
 * @param hdfs null on any other file system
 * @param ownStreams opens an object again for a single request; null on any other file system
 * @param isSerial whether the one stream serves one request at a time
 */
record FileBytes(
        FSDataInputStream stream,
        boolean isObject,
        Optional<FileStatus> pinned,
        HdfsReader hdfs,
        CallableRaisingIOE<FSDataInputStream> ownStreams,
        boolean isSerial)
        implements Closeable {
    /** Fewer than the 50 connections that AWS's client has by default. */
    private static final Executor REQUESTS = Executors.newFixedThreadPool(48, DaemonThreads.named("evenjoin-fetch"));

    /** It serves one positioned read at a time, and in Hadoop 3.5 the ranges of a vectored read wait for one another too. */
    private static final String CLASSIC_S3A_STREAM = "org.apache.hadoop.fs.s3a.S3AInputStream";

    FileBytes(FSDataInputStream stream) {
        this(
                stream,
                false,
                Optional.empty(),
                stream instanceof HdfsDataInputStream ? new HdfsReader(stream) : null,
                null,
                false);
    }

    /** @param known what an earlier stream of the file was pinned to */
    static FileBytes open(Path path, Optional<FileStatus> known, Configuration hadoop) throws IOException {
        FileSystem files = path.getFileSystem(hadoop);
        if (!ObjectStores.has(path.toUri())) {
            // Hadoop cannot name a checksum file if the name has a colon.
            FileSystem usable = files instanceof ChecksumFileSystem checked
                            && path.getName().contains(":")
                    ? checked.getRawFileSystem()
                    : files;
            return new FileBytes(usable.open(path));
        }
        if (!ObjectStores.isS3A(files)) {
            CallableRaisingIOE<FSDataInputStream> streams =
                    () -> FutureIO.awaitFuture(forRanges(files, path).build());
            return new FileBytes(streams.apply(), true, Optional.empty(), null, streams, false);
        }
        // S3A then asks for no status of its own, and sends this one's etag with each request.
        FileStatus status = known.isPresent() ? known.get() : files.getFileStatus(path);
        Optional<FileStatus> pinned = Optional.of(status).filter(any -> refusesOtherVersions(files, status));
        CallableRaisingIOE<FSDataInputStream> streams = () -> FutureIO.awaitFuture(
                forRanges(files, path).withFileStatus(status).build());
        FSDataInputStream stream = streams.apply();
        boolean isClassic = stream.getWrappedStream().getClass().getName().equals(CLASSIC_S3A_STREAM);
        return new FileBytes(stream, true, pinned, null, streams, isClassic);
    }

    private static FutureDataInputStreamBuilder forRanges(FileSystem files, Path path) throws IOException {
        // The second is the policy's name before Hadoop 3.3.5.
        return files.openFile(path)
                .opt("fs.option.openfile.read.policy", "random")
                .opt("fs.s3a.experimental.input.fadvise", "random");
    }

    /** A site may turn S3A's check off, and a store may have no etags. */
    private static boolean refusesOtherVersions(FileSystem s3a, FileStatus status) {
        Configuration settings = s3a.getConf();
        return status instanceof EtagSource object
                && object.getEtag() != null
                && settings.getTrimmed("fs.s3a.change.detection.source", "etag").equals("etag")
                && settings.getTrimmed("fs.s3a.change.detection.mode", "server").equals("server");
    }

    void read(long position, byte[] target, int offset, int length) throws IOException {
        if (isObject) {
            request(position, target, offset, length);
        } else if (hdfs != null) {
            hdfs.read(position, target, offset, length);
        } else {
            stream.seek(position);
            stream.readFully(target, offset, length);
        }
    }

    private void request(long position, byte[] target, int offset, int length) throws IOException {
        try {
            stream.readFully(position, target, offset, length);
        } catch (IOException failure) {
            if (!StoreFailure.mayPass(failure)) {
                throw failure;
            }
            // The failure may have closed the stream. A positioned read then reports only that, and hides the store's
            // error.
            try (FSDataInputStream own = ownStreams.apply()) {
                own.seek(position);
                own.readFully(target, offset, length);
            }
        }
    }

    /** Starts to read spans that ascend and do not overlap. An object store gets several requests at once. */
    List<CompletableFuture<ByteBuffer>> fetch(List<ByteSpan> spans) throws IOException {
        if (isObject && !isSerial && VectoredRanges.areReadBy(stream)) {
            return VectoredRanges.read(stream, spans, ByteSpan::start, ByteSpan::length);
        }
        Executor executor = isObject ? REQUESTS : Runnable::run;
        return spans.stream()
                .map(span -> CompletableFuture.supplyAsync(() -> readWhole(span), executor))
                .toList();
    }

    private ByteBuffer readWhole(ByteSpan span) {
        byte[] bytes = new byte[Math.toIntExact(span.length())];
        try {
            if (!isSerial) {
                read(span.start(), bytes, 0, bytes.length);
            } else {
                try (FSDataInputStream own = ownStreams.apply()) {
                    own.readFully(span.start(), bytes);
                }
            }
        } catch (IOException failure) {
            throw new CompletionException(failure);
        }
        return ByteBuffer.wrap(bytes);
    }

    @Override
    public void close() throws IOException {
        stream.close();
    }
}
