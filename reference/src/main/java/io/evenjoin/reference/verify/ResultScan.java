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

/** Reads every row of a result with DuckDB. */
record ResultScan(DuckDb duckDb, TableFiles result, IndicatorColumn indicator) {
    /** A view of one file, for the result's names and types. */
    static final String FIRST_FILE = "first_result_file";

    // A portion bounds the disk that copies from HDFS take, and the time between two reports of progress.
    private static final long PORTION_BYTES = 4L << 30;
    private static final int PORTION_FILES = 256;

    static ResultScan open(DuckDb duckDb, TableFiles result, IndicatorColumn indicator)
            throws IOException, SQLException {
        DuckDbScan first = DuckDbScan.of(result, result.files().subList(0, 1), duckDb.scratch());
        duckDb.execute("CREATE VIEW " + FIRST_FILE + " AS FROM " + first.stored());
        return new ResultScan(duckDb, result, indicator);
    }

    List<String> columns() throws SQLException {
        return List.copyOf(duckDb.describe("FROM " + FIRST_FILE).keySet());
    }

    Fingerprint fingerprint(Map<Side, RowHash> hashes, DoubleConsumer progress) throws IOException, SQLException {
        List<List<FileStatus>> portions = portions();
        Fingerprint total = Fingerprint.EMPTY;
        for (int i = 0; i < portions.size(); i++) {
            progress.accept((double) i / portions.size());
            DuckDbScan scan = DuckDbScan.of(result, portions.get(i), duckDb.scratch());
            total = total.plus(Fingerprint.of(duckDb.query(sums(scan.stored(), hashes))));
            scan.deleteCopies();
        }
        return total;
    }

    /** @param stored the manifest's files, only so that the longest are started first */
    Fingerprint fingerprint(Map<Side, RowHash> hashes, DistributedDuckDb workers, List<DataFile> stored)
            throws IOException {
        Map<String, Long> rows = stored.stream().collect(toMap(DataFile::baseName, DataFile::rows, Math::max));
        List<FileStatus> longestFirst = result.files().stream()
                .sorted(Comparator.comparing(
                        file -> -rows.getOrDefault(file.getPath().getName(), 0L)))
                .toList();
        TableFiles table = new TableFiles(result.fileSystem(), result.root(), longestFirst);
        return Fingerprint.of(
                workers.query(table, sums(DistributedDuckDb.PORTION, hashes)).join());
    }

    private String sums(String rows, Map<Side, RowHash> hashes) {
        return """
                SELECT count(*), sum(%s * %s%s), sum(%s * %s%s)
                FROM (SELECT *, %s AS "#h", %s AS "#g" FROM %s)""".formatted(
                        firstHalf("\"#h\""),
                        firstHalf("\"#g\""),
                        indicator.signInResult(Side.LEFT),
                        secondHalf("\"#h\""),
                        secondHalf("\"#g\""),
                        indicator.signInResult(Side.RIGHT),
                        hashes.get(Side.LEFT).ofResultRow(),
                        hashes.get(Side.RIGHT).ofResultRow(),
                        rows);
    }

    private List<List<FileStatus>> portions() {
        List<List<FileStatus>> portions = new ArrayList<>();
        List<FileStatus> files = result.files();
        long bytes = 0;
        for (int from = 0, to = 1; to <= files.size(); to++) {
            bytes += files.get(to - 1).getLen();
            if (bytes >= PORTION_BYTES || to - from == PORTION_FILES || to == files.size()) {
                portions.add(files.subList(from, to));
                from = to;
                bytes = 0;
            }
        }
        return portions;
    }
}
