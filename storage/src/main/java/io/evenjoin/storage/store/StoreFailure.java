package io.evenjoin.storage.store;

import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.AccessDeniedException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.ClassUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.PositionedReadable;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import org.apache.parquet.crypto.keytools.KmsClient;

/**
 * Tells a store or key server that has failed from a file whose bytes are wrong. Readers of formats throw a plain
 * {@code IOException} for both, and no list of each client's exceptions stays complete. So this asks where the failure
 * arose: a decoder fails after its stream has returned, and a client while it is still being called.
 */
public final class StoreFailure {
    private static final List<Class<?>> CLIENTS = List.of(FileSystem.class, PositionedReadable.class, KmsClient.class);

    /** Clients that fail on threads of their own, or that Iceberg calls without Hadoop. */
    private static final String CLIENT_PACKAGES =
            "(org\\.apache\\.hadoop\\.(fs|hdfs)|org\\.apache\\.iceberg\\.(aws|azure|gcp)"
                    + "|software\\.amazon|com\\.amazonaws|com\\.azure|com\\.google\\.cloud)\\..*";

    /** Hadoop's own streams, which report a read beyond a file's end. A damaged footer can ask for one. */
    private static final String PLAIN_STREAMS = "org\\.apache\\.hadoop\\.fs\\.[^.]+";

    private static final int ATTEMPTS = 3;

    private StoreFailure() {}

    /** Whether a read has failed before it got its bytes, which says nothing about the file. */
    public static boolean isBehind(Throwable failure, URI file) {
        // Hadoop's positioned reads take a connection that ends early for the end of the object.
        return arisesInAClient(failure) && (ObjectStores.has(file) || !isBeyondTheEnd(failure));
    }

    /**
     * Reads an object again after a failed request. A store's client repeats a request that was refused, but not always
     * one whose answer broke off. That of HDFS needs no help.
     *
     * @param read opens a stream of its own
     */
    public static <T> T retrying(URI file, CallableRaisingIOE<T> read) throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                return read.apply();
            } catch (IOException | RuntimeException failure) {
                if (attempt == ATTEMPTS || !ObjectStores.has(file) || !mayPass(failure)) {
                    throw failure;
                }
            }
        }
    }

    /** Whether another request for an object might succeed. */
    public static boolean mayPass(Throwable failure) {
        return arisesInAClient(failure)
                && !Thread.currentThread().isInterrupted()
                && ExceptionUtils.getThrowableList(failure).stream()
                        .noneMatch(cause -> cause instanceof FileNotFoundException
                                || cause instanceof AccessDeniedException
                                || cause.getClass() == InterruptedIOException.class);
    }

    private static boolean arisesInAClient(Throwable failure) {
        List<Throwable> chain = ExceptionUtils.getThrowableList(failure);
        return chain.stream().noneMatch(ChecksumException.class::isInstance)
                && chain.stream().flatMap(StoreFailure::callers).anyMatch(StoreFailure::isClient);
    }

    private static boolean isBeyondTheEnd(Throwable failure) {
        Throwable root = ExceptionUtils.getRootCause(failure);
        return root.getClass() == EOFException.class
                && callers(root).limit(1).anyMatch(name -> name.matches(PLAIN_STREAMS));
    }

    private static Stream<String> callers(Throwable failure) {
        return Stream.of(failure.getStackTrace()).map(StackTraceElement::getClassName);
    }

    private static boolean isClient(String caller) {
        try {
            return caller.matches(CLIENT_PACKAGES) || isClient(ClassUtils.getClass(caller, false));
        } catch (ClassNotFoundException | LinkageError generatedOrOfAnotherProcess) {
            return false;
        }
    }

    private static boolean isClient(Class<?> caller) {
        return CLIENTS.stream().anyMatch(client -> client.isAssignableFrom(caller));
    }
}
