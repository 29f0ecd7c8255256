package io.evenjoin.harness.faults.history;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Objects;

/** What a client asks for, and what the reference says that it should get. */
public record Request(
        @JsonProperty("way") SubmitMode mode,
        String out,
        boolean overwrite,
        List<String> options,
        Fingerprint expected) {
    /** Early histories know only folders, and do not say so. */
    public Request {
        mode = Objects.requireNonNullElse(mode, SubmitMode.FOLDER);
    }

    public boolean tooLarge() {
        int limit = options.indexOf("--max-output-rows");
        return limit >= 0 && Long.parseLong(options.get(limit + 1)) < expected.rows();
    }
}
