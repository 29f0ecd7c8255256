package io.evenjoin.storage.commit;

/**
 * The hashes by which a statement is compared with those that its run has recorded. None of them finds the record, so one
 * that differs between two tries can cost an error, but no row.
 *
 * @param id names the statement in the record of an interrupted commit
 * @param identity equal only for statements that say the same
 * @param shape equal for statements with the same operators and columns, whatever their constants and tables
 * @param outline the identity without constants and functions
 * @param inputs equal for statements that read the same versions of the same files
 */
public record StatementKey(String id, String identity, String shape, String outline, String inputs) {
    /** The identity of a statement that version 0.3 has recorded is its id. */
    boolean isSame(StatementKey other) {
        return id.equals(other.identity) || identity.equals(other.identity);
    }

    /** Whether the other may be the same statement with another time or id in it. */
    boolean resembles(StatementKey other) {
        return isSame(other) || shape.equals(other.shape) || outline.equals(other.outline);
    }

    /** Version 0.3 has recorded no inputs. */
    boolean hasOtherInputsThan(StatementKey recorded) {
        return !recorded.inputs.isEmpty() && !inputs.equals(recorded.inputs);
    }

    StatementKey withId(String other) {
        return new StatementKey(other, identity, shape, outline, inputs);
    }
}
