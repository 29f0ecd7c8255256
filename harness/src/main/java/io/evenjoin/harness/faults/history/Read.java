package io.evenjoin.harness.faults.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * One read of a result folder, as any Parquet reader does it: list {@code *.parquet}, then read what was listed.
 *
 * @param rows null unless the observation is {@link Observation#ROWS}
 */
public record Read(
        Purpose purpose,
        String out,
        Span span,
        @JsonProperty("sight") Observation observation,
        List<String> files,
        Fingerprint rows,
        String error)
        implements Event {
    public enum Purpose {
        /** A read at any time, whatever state the cluster is in. */
        POLL,
        /** A read of every byte after the faults have ended, which is retried until the file system answers. */
        AUDIT
    }

    public enum Observation {
        NOTHING,
        ROWS,
        /** The file system did not answer, or a listed file could not be fetched. */
        UNREACHABLE,
        /** Every byte was fetched, and it is not Parquet. */
        DAMAGED
    }
}
