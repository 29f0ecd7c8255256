package io.evenjoin.core.report;

/**
 * How a join finds the rows without a partner before its shuffle, and how many it leaves out. A forecast has estimates.
 *
 * @param form "filter", "bits" or "none"
 */
public record KeysFirstReport(String form, long leftRows, long rightRows) {
    public static final KeysFirstReport NONE = new KeysFirstReport("none", 0, 0);

    public boolean exists() {
        return !equals(NONE);
    }

    /** Names the form in a sentence. */
    public String means() {
        return form.equals("filter") ? "a filter of the keys" : "a shuffle of the keys' hashes";
    }
}
