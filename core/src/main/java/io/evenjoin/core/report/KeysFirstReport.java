package io.evenjoin.core.report;

/**
 * How a join finds the rows without a partner before its shuffle, and how many it leaves out. A forecast has estimates.
 *
 * @param form "filter", "bits" or "none"; or "left table" or "right table" in a streamed join, which also leaves out
 *     the rows that it joins where it reads them
 */
public record KeysFirstReport(String form, long leftRows, long rightRows) {
    public static final KeysFirstReport NONE = new KeysFirstReport("none", 0, 0);

    public static final String TABLE = " table";

    public boolean exists() {
        return !equals(NONE);
    }

    /** Names the form in a sentence. */
    public String means() {
        if (form.endsWith(TABLE)) {
            return "holding the " + form + " in memory";
        }
        return form.equals("filter") ? "a filter of the keys" : "a shuffle of the keys' hashes";
    }

    /** Names the rows that are left out. */
    public String rows() {
        return form.endsWith(TABLE) ? "rows" : "rows without a partner";
    }
}
