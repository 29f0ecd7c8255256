package io.evenjoin.storage.commit;

import io.evenjoin.storage.store.Store;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The proof that a fenced job with a run id has published nothing. Only its {@link JobFolder} shows that, and any job may
 * clean that up. So whoever does leaves this empty folder in its place, until the retry has removed the job's {@link RunEntry}.
 *
 * <pre>
 *   .OUT.evenjoin-void-RUN-JOB
 * </pre>
 *
 * @param run a hash of the run id in the job's manifest
 */
record VoidJob(Store store, String out, String run, String job) {
    private static final Pattern NAME =
            Pattern.compile("\\.(.+)\\.evenjoin-void-([0-9a-f]{8})-([0-9a-f]{16})", Pattern.DOTALL);

    static VoidJob of(JobFolder folder, Manifest staged) {
        return new VoidJob(
                folder.store(), folder.out(), hash(staged.options().get(JobDescription.RUN_ID)), staged.jobId());
    }

    /** Leaves out those that may be another user's forgery. */
    static List<VoidJob> in(Store store, String out) throws IOException {
        List<VoidJob> found = new ArrayList<>();
        for (String name : store.names()) {
            Matcher parts = NAME.matcher(name);
            if (parts.matches() && parts.group(1).equals(out) && store.isTrusted(name)) {
                found.add(new VoidJob(store, out, parts.group(2), parts.group(3)));
            }
        }
        return found;
    }

    static boolean hasName(String name) {
        return NAME.matcher(name).matches();
    }

    boolean isOfRun(String id) {
        return run.equals(hash(id));
    }

    void create() throws IOException {
        try {
            store.makeFolder(name());
        } catch (FileAlreadyExistsException byAnotherJob) {
            // That job may not have forced it yet.
        }
        store.force("");
    }

    void delete() throws IOException {
        store.delete(name());
    }

    private String name() {
        return "." + out + ".evenjoin-void-" + run + "-" + job;
    }

    private static String hash(String id) {
        return RunRecord.hash(id).substring(0, 8);
    }
}
