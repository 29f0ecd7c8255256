package io.evenjoin.storage.commit;

import java.util.List;

/**
 * {@link Moves} as JSON, under the rules of {@link StoredManifest}.
 *
 * @param shape null in a record of 0.2, as is the table
 */
record StoredMoves(
        String statement,
        String shape,
        String form,
        String inputs,
        List<String> replaced,
        String replacedContent,
        String table) {
    static StoredMoves of(Moves moves) {
        return new StoredMoves(
                moves.statement(),
                moves.shape(),
                moves.form(),
                moves.inputs(),
                moves.replaced(),
                moves.replacedContent(),
                moves.table());
    }

    Moves live() {
        return new Moves(statement, shape, form, inputs, replaced, replacedContent, table);
    }
}
