package io.evenjoin.harness.faults.history;

import java.util.List;

/**
 * One look at a result folder, as any Parquet reader takes it: list {@code *.parquet}, then read what was listed.
 *
 * @param rows null unless the sight is {@link Sight#ROWS}
 */
public record Read(
        Purpose purpose, String out, Span span, Sight sight, List<String> files, Fingerprint rows, String error)
        implements Event {
    public enum Purpose {
        /** A reader that happens by, whatever state the cluster is in. */
        POLL,
        /** A patient read of every byte, after the faults have ended. */
        AUDIT
    }

    public enum Sight {
        NOTHING,
        ROWS,
        /** The file system did not answer, or a listed file could not be fetched. */
        UNREACHABLE,
        /** Every byte was fetched, and it is not Parquet. */
        DAMAGED
    }
}
