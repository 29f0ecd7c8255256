package io.evenjoin.harness.faults.history;

import java.util.List;
import java.util.Objects;

/** What a client asks for, and what the reference says that it should get. */
public record Request(Way way, String out, boolean overwrite, List<String> options, Fingerprint expected) {
    /** Early histories know only folders, and do not say so. */
    public Request {
        way = Objects.requireNonNullElse(way, Way.FOLDER);
    }

    public boolean tooLarge() {
        int limit = options.indexOf("--max-output-rows");
        return limit >= 0 && Long.parseLong(options.get(limit + 1)) < expected.rows();
    }
}
