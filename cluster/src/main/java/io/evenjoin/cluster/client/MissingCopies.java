package io.evenjoin.cluster.client;

import io.evenjoin.cluster.layout.Leaders;
import io.evenjoin.cluster.layout.Leaders.NameNode;
import io.evenjoin.cluster.layout.PollTimer;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/** Waits while HDFS fills a worker's new or old disk, so that the next disk may be taken away afterwards. */
record MissingCopies(Leaders leaders, Consumer<String> tell) {
    /** HDFS tries a copy again after 30 s. */
    private static final Duration NO_PROGRESS_TIMEOUT = Duration.ofSeconds(70);

    /**
     * Returns when no block lacks a copy, or HDFS makes no more.
     *
     * @param startNanos when the nodes were started. The name node counts an earlier data node's copies for a while.
     */
    void await(long startNanos) {
        PollTimer timer = new PollTimer(NO_PROGRESS_TIMEOUT);
        boolean told = false;
        long fewest = Long.MAX_VALUE;
        do {
            Optional<NameNode> nameNode = leaders.hasHeardAllWithin(Duration.ofNanos(System.nanoTime() - startNanos))
                    ? leaders.nameNode()
                    : Optional.empty();
            long lacking = nameNode.map(NameNode::blocksLackingCopies).orElse(Long.MAX_VALUE);
            if (lacking < fewest) {
                fewest = lacking;
                timer.restart();
                if (lacking > 0 && !told) {
                    tell.accept("Waiting for HDFS to copy " + lacking + " blocks. Jobs can run meanwhile.");
                    told = true;
                }
            }
        } while (fewest > 0 && timer.pauseUnlessExpired());
    }
}
