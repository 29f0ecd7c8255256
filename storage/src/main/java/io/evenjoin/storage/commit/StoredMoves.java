package io.evenjoin.storage.commit;

import java.util.List;

/**
 * {@link Moves} as JSON, under the rules of {@link StoredManifest}.
 *
 * @param shape empty since 0.5, as are the form and the inputs. It is null in a record of 0.2, as is the table.
 * @param identity null before 0.4
 */
record StoredMoves(
        String statement,
        String shape,
        String form,
        String inputs,
        String identity,
        List<String> replaced,
        String replacedContent,
        String table) {
    static StoredMoves of(Moves moves) {
        return new StoredMoves(
                moves.statement(),
                "",
                "",
                "",
                moves.identity(),
                moves.replaced(),
                moves.replacedContent(),
                moves.table());
    }

    Moves live() {
        return new Moves(statement, identity, replaced, replacedContent, table);
    }
}
