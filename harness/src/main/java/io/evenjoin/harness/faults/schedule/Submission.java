package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.SubmitMode;
import java.util.List;

/** A planned job. */
public record Submission(String client, SubmitMode mode, Query query, String out, boolean overwrite) {
    /** The joins that it asks for. A batch has a second one, to share the workers with. */
    public List<Submission> lines() {
        return mode == SubmitMode.BATCH
                ? List.of(this, new Submission(client, mode, Query.LEFT_IN_WINDOW, out + "-second", false))
                : List.of(this);
    }

    public List<String> outs() {
        return mode == SubmitMode.REPORT
                ? List.of()
                : lines().stream().map(Submission::out).toList();
    }

    @Override
    public String toString() {
        return mode + " " + query + (overwrite ? " over " : " into ") + out;
    }
}
