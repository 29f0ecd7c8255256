package io.evenjoin.reference.verify;

import static io.evenjoin.reference.verify.Fingerprint.firstHalf;
import static io.evenjoin.reference.verify.Fingerprint.secondHalf;

import io.evenjoin.core.batch.Both;
import io.evenjoin.core.batch.Side;
import io.evenjoin.core.error.ErrorCode;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.commit.FileKind;
import io.evenjoin.storage.packed.PackedLayout;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.sql.SQLException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.hadoop.fs.FileStatus;

/** Computes the fingerprint of a packed result's products in one pass over their chunks. See {@link Fingerprint}. */
record ProductScan(DuckDb duckDb, Both<TableFiles> chunks) {
    static ProductScan open(DuckDb duckDb, TableFiles result) throws IOException {
        return new ProductScan(
                duckDb, new Both<>(files(result, FileKind.LEFT_CHUNKS), files(result, FileKind.RIGHT_CHUNKS)));
    }

    /** The files of one kind that are in the result's folder, whatever its manifest lists. */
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
        Map<Side, List<List<String>>> sums = new EnumMap<>(Side.class);
        for (Side side : Side.values()) {
            TableFiles table = chunks.on(side);
            DuckDbScan scan = DuckDbScan.of(table, table.files(), duckDb.scratch());
            sums.put(side, duckDb.query(sums(hashes.get(side), scan.stored(duckDb))));
        }
        return multiply(sums.get(Side.LEFT), sums.get(Side.RIGHT));
    }

    CompletableFuture<Fingerprint> fingerprint(Map<Side, RowHash> hashes, DistributedDuckDb workers)
            throws IOException {
        return workers.query(chunks.left(), sums(hashes.get(Side.LEFT), DistributedDuckDb.TASK_FILES))
                .thenCombine(
                        workers.query(chunks.right(), sums(hashes.get(Side.RIGHT), DistributedDuckDb.TASK_FILES)),
                        ProductScan::multiply);
    }

    private static String sums(RowHash hash, String rows) {
        return """
                SELECT count(*), sum(%s), sum(%s), "#product"
                FROM (SELECT %s AS "#product", %s AS "#hash" FROM %s) WHERE "#product" IS NOT NULL GROUP BY ALL""".formatted(
                firstHalf("\"#hash\""), secondHalf("\"#hash\""), PackedLayout.PRODUCT, hash.ofResultRow(), rows);
    }

    private static Fingerprint multiply(List<List<String>> leftSums, List<List<String>> rightSums) {
        Map<String, Fingerprint> right = byProduct(rightSums);
        return byProduct(leftSums).entrySet().stream()
                .map(left -> left.getValue().times(right.getOrDefault(left.getKey(), Fingerprint.EMPTY)))
                .reduce(Fingerprint.EMPTY, Fingerprint::plus);
    }

    private static Map<String, Fingerprint> byProduct(List<List<String>> sums) {
        return sums.stream()
                .collect(Collectors.toMap(
                        row -> row.get(3), row -> Fingerprint.ofRow(row.subList(0, 3)), Fingerprint::plus));
    }
}
