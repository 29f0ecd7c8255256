package io.evenjoin.storage.scan;

import java.util.Collections;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Weighs even tasks that begin inside row groups against less even ones that do not. Two tasks that share a page must
 * both fetch and decompress it, and some writers make one page of a whole column chunk.
 *
 * @param sharedPart the part of a row group's bytes that the tasks on both sides of a cut read
 */
public record CutCost(double sharedPart, int cores, int workers) {
    /** For tasks that are to be even whatever that costs. */
    public static final CutCost NONE = new CutCost(0, 1, 1);

    /** A task of at most a worker's share divided by this is easy to place. A broadcast join needs that many. */
    public static final int SPLITS_PER_WORKER = 4;

    /** A {@code sharedPart} that stands for decoding and encoding a row group which could otherwise be copied. */
    public static final double INSTEAD_OF_COPYING = 4;

    /** About this part of a scan task's time goes into fetching and decompressing. */
    private static final double READING_PART = 0.5;

    /**
     * Whether tasks of whole row groups end no later than even ones, and load no worker much more.
     *
     * @param ends the work up to the end of each of those tasks
     * @param cutWork the work of the row groups that the even tasks would begin in, once for each such task
     */
    boolean prefersWholeGroups(long[] ends, int evenTasks, long cutWork) {
        if (cutWork == 0 || ends.length < Math.min(evenTasks, (long) SPLITS_PER_WORKER * workers)) {
            return false;
        }
        int busyCores = Math.min(cores, evenTasks);
        Queue<Long> freeAt = new PriorityQueue<>(Collections.nCopies(busyCores, 0L));
        long work = 0;
        for (long end : ends) {
            freeAt.add(freeAt.remove() + end - work);
            work = end;
        }
        double excess = Collections.max(freeAt).doubleValue() - (double) work / busyCores;
        return excess < READING_PART * sharedPart * (double) cutWork / busyCores
                && excess <= (double) work / workers / SPLITS_PER_WORKER;
    }
}
