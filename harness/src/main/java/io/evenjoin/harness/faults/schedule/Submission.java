package io.evenjoin.harness.faults.schedule;

/** A job to come. */
public record Submission(String client, Query query, String out, boolean overwrite) {
    @Override
    public String toString() {
        return query + (overwrite ? " over " : " into ") + out;
    }
}
