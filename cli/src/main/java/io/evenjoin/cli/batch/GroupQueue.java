package io.evenjoin.cli.batch;

import io.evenjoin.cli.batch.BatchPlan.Group;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The groups that wait for one of the batch's threads. A group that runs may add others, so the queue ends only when
 * none runs.
 */
final class GroupQueue {
    private final List<Group> waiting;
    private int running;

    GroupQueue(List<Group> groups) {
        waiting = new ArrayList<>(groups);
    }

    /**
     * Waits for the next group, which the caller must {@link #finish}. Empty at the end.
     *
     * @param singlesFirst lets single jobs overtake shared joins, which take much longer
     */
    synchronized Optional<Group> take(boolean singlesFirst) throws InterruptedException {
        while (waiting.isEmpty() && running > 0) {
            wait();
        }
        Optional<Group> next = waiting.stream().min(Comparator.comparing(group -> singlesFirst && group.shares()));
        next.ifPresent(group -> {
            waiting.remove(group);
            running++;
        });
        return next;
    }

    synchronized void finish(List<Group> leftOver) {
        waiting.addAll(0, leftOver);
        running--;
        notifyAll();
    }
}
