package io.evenjoin.spark.size;

import static io.evenjoin.core.report.Units.bytes;

import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.storage.commit.StorageFailure;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Tells a result that is too large from a disk that something else has filled. It stops no join, since until the disk
 * is really full, nothing proves that a condition will go on letting pairs through.
 */
public final class Room {
    /** Less than all, since HDFS may keep three copies where two are needed, and later rounds shuffle too. */
    private static final double SHARE_TO_BLAME = 0.5;

    private final LongSupplier freeBytes;
    private final LongSupplier writtenBytes;
    private volatile long freeBeforeWriting = -1;

    public Room(LongSupplier freeBytes, LongSupplier writtenBytes) {
        this.freeBytes = freeBytes;
        this.writtenBytes = writtenBytes;
    }

    /** Measures once the input has been routed, since the shuffle may lie on the same disks. */
    JoinProgress measuring(JoinProgress progress) {
        return (stage, fraction) -> {
            if (freeBeforeWriting < 0 && stage.startsWith("join")) {
                freeBeforeWriting = freeBytes.getAsLong();
            }
            progress.update(stage, fraction);
        };
    }

    /** In what way the result was too large, if that is why the join failed. */
    Optional<String> breachBehind(Exception failure) {
        if (freeBeforeWriting < 0 || !StorageFailure.mayBeForLackOfRoom(failure)) {
            return Optional.empty();
        }
        try {
            double written = (double) writtenBytes.getAsLong();
            double free = (double) freeBeforeWriting;
            return written > SHARE_TO_BLAME * free
                    ? Optional.of(
                            "The result filled the disk: it had taken %s of the %s that were free, and was not done."
                                    .formatted(bytes(written), bytes(free)))
                    : Optional.empty();
        } catch (UncheckedIOException unknown) {
            failure.addSuppressed(unknown);
            return Optional.empty();
        }
    }
}
