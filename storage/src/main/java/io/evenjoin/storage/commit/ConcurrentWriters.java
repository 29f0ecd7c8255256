package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Polling;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.security.AccessControlException;

/**
 * The other jobs that write the same output folder. No file system renames a folder only if all is still as it was seen,
 * so a late rename could take a newer result away, or fill the <i>gap</i> that a newer overwrite has made.
 *
 * <pre>
 *   to make a gap:   prepare aside/ --> list those at a gap --> see OUT --> remove them --> OUT -> previous/ --> call off
 *   on finding one:  make gap/ --> call off --> check what others have set aside
 * </pre>
 *
 * Each side writes before it reads. So a rename out of OUT is either called off, or has been made and its old result is
 * seen, or comes from a job that saw this one at the gap and removed it.
 */
record ConcurrentWriters(JobFolder own) {
    private interface Question {
        boolean ask(JobFolder rival) throws IOException;
    }

    List<JobFolder> atGap() throws IOException {
        return those(all(), JobFolder::isAtGap);
    }

    /** Makes all that are about to set OUT aside look at it again first. */
    void callOff() throws IOException {
        those(all(), rival -> {
            rival.callOffSettingAside();
            return true;
        });
    }

    /** For those whose gap has since been filled: they have lost. */
    void remove(List<JobFolder> losers) throws IOException {
        those(losers, loser -> {
            loser.remove();
            return true;
        });
    }

    /** Whether OUT is missing only because a result that came after the given one is being overwritten. */
    boolean holdOtherThan(Optional<ExistingOutput> replaced) throws IOException {
        return !those(
                        atGap(),
                        rival -> rival.setAside()
                                .filter(held -> !replaced.equals(Optional.of(held)))
                                .isPresent())
                .isEmpty();
    }

    /**
     * Waits for the appends that are moving their files now. One of them may be this job's dead predecessor, whose lease
     * has yet to lapse and whose rows must go. Any that takes longer than a lease lasts is rolled back.
     */
    void settleAppends() throws IOException {
        List<JobFolder> moving = those(all(), JobFolder::isAppending);
        Polling patience = new Polling(DeadJobCleaner.PATIENCE);
        while (!moving.isEmpty() && patience.pause()) {
            new DeadJobCleaner(own.store()).sweep();
            moving = those(moving, JobFolder::isAppending);
        }
        remove(moving);
    }

    private List<JobFolder> all() throws IOException {
        return new DeadJobCleaner(own.store())
                .folders().stream()
                        .filter(folder -> folder.out().equals(own.out()) && !folder.equals(own))
                        .toList();
    }

    private static List<JobFolder> those(List<JobFolder> rivals, Question question) throws IOException {
        List<JobFolder> found = new ArrayList<>();
        for (JobFolder rival : rivals) {
            try {
                if (question.ask(rival)) {
                    found.add(rival);
                }
            } catch (AccessDeniedException | AccessControlException anotherUsers) {
                // Out of reach. If that job takes the wrong result, it puts it back.
            }
        }
        return found;
    }
}
