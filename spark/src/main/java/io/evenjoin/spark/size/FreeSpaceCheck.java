package io.evenjoin.spark.size;

import static io.evenjoin.core.report.Units.bytes;

import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.JoinProgress;
import io.evenjoin.core.size.ResultLimit;
import io.evenjoin.core.size.SizeForecast;
import io.evenjoin.storage.commit.StorageFailure;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;

/**
 * Tells a result that is too large from a disk that something else has filled. It stops no join, since until the disk
 * is really full, nothing proves that a condition will go on letting pairs through.
 */
public final class FreeSpaceCheck {
    /**
     * The share of the free space that a result must have taken to be blamed. HDFS may keep three copies where two are
     * needed, and later rounds shuffle too.
     */
    private static final double SHARE_TO_BLAME = 0.5;

    private final LongUnaryOperator freeBytes;
    private final LongSupplier writtenBytes;
    private volatile long freeBeforeWriting = -1;

    /**
     * @param freeBytes given the bytes that are needed, returns those that are free. It is exact only if they are too
     *     few.
     */
    public FreeSpaceCheck(LongUnaryOperator freeBytes, LongSupplier writtenBytes) {
        this.freeBytes = freeBytes;
        this.writtenBytes = writtenBytes;
    }

    /** Measures the free space exactly if the prediction passes the limit, which came from a quick estimate. */
    ResultLimit confirm(ResultLimit limit, SizeForecast prediction) {
        return prediction.leastBytes() > (double) limit.maxBytes()
                ? ResultLimit.ofFreeSpace(freeBytes.applyAsLong((long) prediction.leastBytes()))
                : limit;
    }

    /** Measures the free space once the input has been routed, because the shuffle may lie on the same disks. */
    JoinProgress measuring(JoinProgress progress) {
        return (stage, fraction) -> {
            if (freeBeforeWriting < 0 && stage.startsWith("join")) {
                measure();
            }
            progress.update(stage, fraction);
        };
    }

    void measure() {
        freeBeforeWriting = freeBytes.applyAsLong(0);
    }

    /** Says how the result was too large, if that is why the join failed. */
    Optional<String> explain(Exception failure) {
        if (freeBeforeWriting < 0 || !StorageFailure.mayBeOutOfSpace(failure)) {
            return Optional.empty();
        }
        try {
            double written = (double) writtenBytes.getAsLong();
            double free = (double) freeBeforeWriting;
            if (written > SHARE_TO_BLAME * free) {
                // The free space was only estimated. It was at least what has been written plus what is still free.
                free = Math.max(free, written + (double) freeBytes.applyAsLong((long) written));
            }
            return written > SHARE_TO_BLAME * free
                    ? Optional.of(
                            "The result filled the disk: it had taken %s of the %s that were free, and was not done."
                                    .formatted(bytes(written), bytes(free)))
                    : Optional.empty();
        } catch (UncheckedIOException | EvenJoinException unknown) {
            failure.addSuppressed(unknown);
            return Optional.empty();
        }
    }
}
