package io.evenjoin.reference.verify;

import static io.evenjoin.reference.verify.Fingerprint.firstHalf;
import static io.evenjoin.reference.verify.Fingerprint.secondHalf;
import static java.util.stream.Collectors.toMap;

import io.evenjoin.core.batch.Side;
import io.evenjoin.reference.duckdb.DuckDb;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.table.TableFiles;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import org.apache.hadoop.fs.FileStatus;

/**
 * Computes the fingerprint of a result by reading every row with DuckDB.
 *
 * @param wanted SQL that is true for the rows that count
 */
record ResultScan(DuckDb duckDb, TableFiles result, String wanted) {
    /** The name of a view of one file, which gives the result's column names and types. */
    static final String FIRST_FILE = "first_result_file";

    // Files are read in batches, to bound the disk space for copies from HDFS and the time between updates.
    private static final long BATCH_BYTES = 4L << 30;
    private static final int BATCH_FILES = 256;

    static ResultScan open(DuckDb duckDb, TableFiles result) throws IOException, SQLException {
        DuckDbScan first = DuckDbScan.of(result, result.files().subList(0, 1), duckDb.scratch());
        duckDb.execute("CREATE VIEW " + FIRST_FILE + " AS FROM " + first.stored(duckDb));
        return new ResultScan(duckDb, result, "true");
    }

    ResultScan where(String condition) {
        return new ResultScan(duckDb, result, condition);
    }

    Map<String, String> types() throws SQLException {
        return duckDb.describe("FROM " + FIRST_FILE);
    }

    List<String> columns() throws SQLException {
        return List.copyOf(types().keySet());
    }

    Fingerprint fingerprint(Map<Side, RowHash> hashes, PairColumns pairs, DoubleConsumer progress)
            throws IOException, SQLException {
        List<List<FileStatus>> batches = batches();
        Fingerprint total = Fingerprint.EMPTY;
        for (int i = 0; i < batches.size(); i++) {
            progress.accept((double) i / batches.size());
            DuckDbScan scan = DuckDbScan.of(result, batches.get(i), duckDb.scratch());
            total = total.plus(Fingerprint.of(duckDb.query(sums(scan.stored(duckDb), hashes, pairs))));
            scan.deleteCopies();
        }
        return total;
    }

    /**
     * Computes the fingerprint on the workers.
     *
     * @param stored the manifest's list of files, which is used only to read the files with the most rows first
     */
    Fingerprint fingerprint(
            Map<Side, RowHash> hashes, PairColumns pairs, DistributedDuckDb workers, List<DataFile> stored)
            throws IOException {
        Map<String, Long> rows = stored.stream().collect(toMap(DataFile::baseName, DataFile::rows, Math::max));
        List<FileStatus> longestFirst = result.files().stream()
                .sorted(Comparator.comparing(
                        file -> -rows.getOrDefault(file.getPath().getName(), 0L)))
                .toList();
        TableFiles table = new TableFiles(result.fileSystem(), result.root(), longestFirst);
        return Fingerprint.of(workers.query(table, sums(DistributedDuckDb.TASK_FILES, hashes, pairs))
                .join());
    }

    private String sums(String rows, Map<Side, RowHash> hashes, PairColumns pairs) {
        return """
                SELECT count(*), sum(%s * %s%s), sum(%s * %s%s)
                FROM (SELECT %s AS "#h", %s AS "#g", * FROM %s WHERE %s)""".formatted(
                        firstHalf("\"#h\""),
                        firstHalf("\"#g\""),
                        pairs.factorsInResult(Side.LEFT),
                        secondHalf("\"#h\""),
                        secondHalf("\"#g\""),
                        pairs.factorsInResult(Side.RIGHT),
                        hashes.get(Side.LEFT).ofResultRow(),
                        hashes.get(Side.RIGHT).ofResultRow(),
                        rows,
                        wanted);
    }

    private List<List<FileStatus>> batches() {
        List<List<FileStatus>> batches = new ArrayList<>();
        List<FileStatus> files = result.files();
        long bytes = 0;
        for (int from = 0, to = 1; to <= files.size(); to++) {
            bytes += files.get(to - 1).getLen();
            if (bytes >= BATCH_BYTES || to - from == BATCH_FILES || to == files.size()) {
                batches.add(files.subList(from, to));
                from = to;
                bytes = 0;
            }
        }
        return batches;
    }
}
