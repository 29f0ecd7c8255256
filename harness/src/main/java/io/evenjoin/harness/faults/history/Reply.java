package io.evenjoin.harness.faults.history;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;

/**
 * What a client got back.
 *
 * @param lastLine the last line of stdout
 * @param message the lines of stderr that are not progress
 */
public record Reply(int exitCode, String lastLine, String message) {
    public static final int COMMITTED = 0;
    public static final int BAD_USAGE = 2;
    public static final int REFUSED = 3;
    public static final int FAILED = 4;
    public static final int UNKNOWN = 5;

    /** Not an exit code: the harness gave up waiting. */
    public static final int HUNG = -1;

    public boolean committed() {
        return exitCode == COMMITTED;
    }

    /** Whether the job found its result there, and so did no work. */
    public boolean alreadyCommitted() {
        return summary().path("already_committed").asBoolean();
    }

    /** Of the job that made the result. Empty if the reply does not say. */
    public String jobId() {
        return summary().path("job_id").asText();
    }

    /** False only where the product has said that it left no result. */
    public boolean mayHaveCommitted() {
        return exitCode < BAD_USAGE || exitCode > FAILED;
    }

    /** Whether the outcome is final: the docs do not tell the user to run the command again. */
    public boolean settled() {
        return committed() || exitCode == BAD_USAGE || exitCode == REFUSED;
    }

    /**
     * What a batch says of one of its lines, counted from 1. If it says nothing, the line gets the batch's own outcome.
     */
    public Reply ofLine(int line) {
        return summary()
                .path("jobs")
                .valueStream()
                .filter(job -> job.path("line").asInt() == line)
                .map(job -> new Reply(exitCodeOf(job), job.toString(), message))
                .findFirst()
                .orElse(this);
    }

    public JsonNode summary() {
        try {
            return History.JSON.readTree(lastLine);
        } catch (JsonProcessingException notJson) {
            return MissingNode.getInstance();
        }
    }

    private int exitCodeOf(JsonNode job) {
        return switch (job.path("status").asText()) {
            case "committed" -> COMMITTED;
            case "refused" -> REFUSED;
            default -> exitCode;
        };
    }
}
