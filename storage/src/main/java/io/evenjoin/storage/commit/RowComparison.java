package io.evenjoin.storage.commit;

import java.util.List;

/** Compares the rows that an append has staged with those of an interrupted one, for {@link RerunPolicy}. */
public interface RowComparison {
    /**
     * Paths within the output folder.
     *
     * @param arrived the interrupted append's files that have moved in
     * @param pending those that are still staged
     * @param own this append's staged files
     */
    record Files(List<String> arrived, List<String> pending, List<String> own) {}

    /**
     * How the rows of the two appends relate. A row is a <i>repeat</i> of another if they agree in all columns that
     * depend on the inputs alone.
     *
     * @param ownHasMore whether this append has a row that the interrupted one lacks, or has less often
     * @param interruptedHasMore the other way round
     * @param repeatsArrived whether this append repeats a row of the interrupted one that has moved in
     * @param repeatsPending whether it repeats one that is still staged
     * @param lacksPending whether it lacks one that is still staged, or has it less often
     * @param mended whether a later write to the folder has already repeated a row that is still staged
     */
    record Overlap(
            boolean ownHasMore,
            boolean interruptedHasMore,
            boolean repeatsArrived,
            boolean repeatsPending,
            boolean lacksPending,
            boolean mended) {}

    /** The overlap of rows that cannot be read. */
    Overlap UNKNOWN = new Overlap(true, true, true, true, true, false);

    /**
     * Compares the files' rows. Random values never make two rows differ, unless they are mixed with inputs that have
     * changed.
     *
     * @param sameConstants if not, a column that has a constant in it does not depend on the inputs alone
     */
    Overlap compare(Files files, boolean sameInputs, boolean sameConstants);
}
