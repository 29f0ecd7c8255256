package io.evenjoin.harness.faults.schedule;

import io.evenjoin.harness.faults.history.Way;
import java.util.List;

/** A job to come. */
public record Submission(String client, Way way, Query query, String out, boolean overwrite) {
    /** The joins that it asks for. A batch has a second one, to share the workers with. */
    public List<Submission> lines() {
        return way == Way.BATCH
                ? List.of(this, new Submission(client, way, Query.LEFT_IN_WINDOW, out + "-second", false))
                : List.of(this);
    }

    public List<String> outs() {
        return way == Way.REPORT
                ? List.of()
                : lines().stream().map(Submission::out).toList();
    }

    @Override
    public String toString() {
        return way + " " + query + (overwrite ? " over " : " into ") + out;
    }
}
