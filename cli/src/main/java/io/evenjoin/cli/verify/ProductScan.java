package io.evenjoin.cli.verify;

import static io.evenjoin.cli.verify.Fingerprint.firstHalf;
import static io.evenjoin.cli.verify.Fingerprint.secondHalf;

import io.evenjoin.cli.duckdb.DuckDb;
import io.evenjoin.cli.table.TableFiles;
import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.packed.PackedLayout;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileStatus;

/** Takes the fingerprint of a packed result's products from one pass over their chunks. See {@link Fingerprint}. */
record ProductScan(DuckDb duckDb, Both<TableFiles> chunks) {
    static ProductScan open(DuckDb duckDb, TableFiles result) throws IOException {
        return new ProductScan(
                duckDb, new Both<>(files(result, FileKind.LEFT_CHUNKS), files(result, FileKind.RIGHT_CHUNKS)));
    }

    /** Those that are in the result's folder, whatever its manifest says. */
    static TableFiles files(TableFiles result, FileKind kind) throws IOException {
        FileStatus[] files = result.fileSystem().listStatus(result.root(), path -> kind.matches(path.getName()));
        if (files.length == 0) {
            throw new EvenJoinException(
                    ErrorCode.MISSING_INPUT,
                    result.root() + " is a packed result, but has no file " + kind.pattern() + ".",
                    "Copy the whole folder, including the names that begin with an underscore.");
        }
        return new TableFiles(result.fileSystem(), result.root(), List.of(files));
    }

    Fingerprint fingerprint(Map<Side, RowHash> hashes) throws IOException, SQLException {
        return Fingerprint.of(duckDb.query("""
                SELECT sum(l.n * r.n), sum(l.first * r.first), sum(l.second * r.second)
                FROM (%s) l JOIN (%s) r USING ("#product")""".formatted(sums(hashes.get(Side.LEFT)), sums(hashes.get(Side.RIGHT)))));
    }

    private String sums(RowHash hash) throws IOException {
        TableFiles table = chunks.on(hash.side());
        return """
                SELECT "#product", count(*)::HUGEINT AS n, sum(%s) AS first, sum(%s) AS second
                FROM (SELECT %s AS "#product", %s AS "#hash" FROM %s) GROUP BY 1""".formatted(
                        firstHalf("\"#hash\""),
                        secondHalf("\"#hash\""),
                        PackedLayout.PRODUCT,
                        hash.ofResultRow(),
                        DuckDbScan.of(table, table.files(), duckDb.scratch()).stored());
    }
}
