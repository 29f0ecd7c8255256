package io.evenjoin.cluster.daemon;

/** What the name node's page {@code /jmx} shows of a {@link CopyCount}. */
public interface CopyCountMXBean {
    /**
     * The longest silence of a data node whose copies count. It is {@link Long#MAX_VALUE} while the name node cannot know
     * which copies exist, or how many there should be.
     */
    long getAgeMillis();

    long getBlocksLackingCopies();
}
