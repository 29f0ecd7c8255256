package io.evenjoin.cluster.client;

import io.evenjoin.cluster.layout.Leaders;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.PollTimer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Finds out whether every block has its copies, so that a disk may be taken away. */
record MissingCopies(Leaders leaders) {
    /** HDFS tries a copy again after 30 s. */
    private static final Duration NO_PROGRESS_TIMEOUT = Duration.ofSeconds(70);

    /** A data node sends a heartbeat every second. */
    private static final Duration MAX_SILENCE = Duration.ofSeconds(3);

    /**
     * How many blocks lack a copy. That is known only if every data node whose copies count is heard from after this call
     * has begun, since its disk may have been replaced just before.
     */
    Optional<Long> count(NameNode active) {
        return hearsAllAgain(active) ? leaders.blocksLackingCopies(active) : Optional.empty();
    }

    /** Returns when no block lacks a copy, or HDFS makes no more. */
    void await(Consumer<String> tell) {
        PollTimer timer = new PollTimer(NO_PROGRESS_TIMEOUT);
        long fewest = Long.MAX_VALUE;
        do {
            long lacking = leaders.nameNode().flatMap(this::count).orElse(Long.MAX_VALUE);
            if (lacking < fewest) {
                if (lacking > 0 && fewest == Long.MAX_VALUE) {
                    tell.accept("Waiting for HDFS to copy " + lacking + " blocks. Jobs can run meanwhile.");
                }
                fewest = lacking;
                timer.restart();
            }
        } while (fewest > 0 && timer.pauseUnlessExpired());
    }

    private boolean hearsAllAgain(NameNode active) {
        long startNanos = System.nanoTime();
        for (PollTimer timer = PollTimer.endless(); ; timer.pause()) {
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
            Optional<Duration> age = leaders.ageOfCopyCount(active).filter(found -> found.compareTo(MAX_SILENCE) < 0);
            if (age.isEmpty() || age.get().compareTo(elapsed) < 0) {
                return age.isPresent();
            }
        }
    }
}
