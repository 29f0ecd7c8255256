package io.evenjoin.harness.bench;

import static java.util.stream.Collectors.joining;

import io.evenjoin.harness.bench.Job.Field;
import io.evenjoin.harness.digest.RowDigest;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * What a job's result must be: its number of rows and an order-independent fingerprint, the exact sum over its rows of
 * {@code h(left columns) * g(right columns)}. Without an extra condition the true sum needs no join of the rows:
 *
 * <pre>
 *   sum over pairs of h * g  =  sum over keys of (sum of h on the left) * (sum of g on the right)
 * </pre>
 *
 * A padded row is a pair whose other half is all null.
 *
 * @param fingerprinted which rows the fingerprint covers, as SQL; all rows are counted
 */
record Answer(Job job, long rows, String fingerprint, String fingerprinted) {
    private static final String EVERY_ROW = "true";

    /** A result of more rows than the limit is fingerprinted without the key that has the most. */
    static Answer of(Job job, DuckDb duckDb, long maxFingerprintRows) throws SQLException {
        if (job.where().isPresent()) {
            List<String> sums = duckDb.rows(sumOverRows(job, "(" + job.duckDbQuery() + ")", EVERY_ROW))
                    .get(0);
            return new Answer(job, Long.parseLong(sums.get(0)), sums.get(1), EVERY_ROW);
        }
        List<String> sums = duckDb.rows(sumOverKeys(job, EVERY_ROW)).get(0);
        long rows = Long.parseLong(sums.get(0));
        if (rows <= maxFingerprintRows) {
            return new Answer(job, rows, sums.get(1), EVERY_ROW);
        }
        String lighterKeys = allButHeaviestKey(job, duckDb);
        return new Answer(
                job, rows, duckDb.rows(sumOverKeys(job, lighterKeys)).get(0).get(1), lighterKeys);
    }

    boolean matches(Object resultFolder, DuckDb duckDb) throws SQLException {
        String result = DuckDb.scan(resultFolder);
        long resultRows = Long.parseLong(
                duckDb.rows("SELECT count(*) FROM " + result).get(0).get(0));
        return resultRows == rows
                && fingerprint.equals(duckDb.rows(sumOverRows(job, result, fingerprinted))
                        .get(0)
                        .get(1));
    }

    String whatIsChecked() {
        return fingerprinted.equals(EVERY_ROW) ? "all checked" : "all counted, and checked but for the heaviest key";
    }

    private static String sumOverRows(Job job, String result, String filter) {
        return "SELECT count(*), coalesce(sum(%s * %s), 0) FROM %s WHERE %s"
                .formatted(
                        hash(job.left().fields(), Field::name),
                        hash(job.right().fields(), job::resultName),
                        result,
                        filter);
    }

    private static String sumOverKeys(Job job, String filter) {
        List<Field> left = job.left().fields();
        List<Field> right = job.right().fields();
        return """
                SELECT coalesce(sum(coalesce(l.n, 1)::HUGEINT * coalesce(r.n, 1)), 0),
                       coalesce(sum(coalesce(l.h, %s) * coalesce(r.h, %s)), 0)
                FROM (%s) l %s JOIN (%s) r ON %s
                """.formatted(
                        hash(left, field -> "NULL"),
                        hash(right, field -> "NULL"),
                        sumsByKey(job, job.left(), filter),
                        job.how(),
                        sumsByKey(job, job.right(), filter),
                        job.keysEqual("l", "r"));
    }

    private static String sumsByKey(Job job, Job.Table table, String filter) {
        return "SELECT %s, count(*) AS n, sum(%s) AS h FROM %s WHERE %s GROUP BY ALL"
                .formatted(job.keyList(), hash(table.fields(), Field::name), table.duckDbScan(), filter);
    }

    /** 31 bits, so that a product fits a BIGINT and a sum of products a HUGEINT. */
    private static String hash(List<Field> fields, Function<Field, String> value) {
        return "(" + RowDigest.of(fields.stream().map(field -> value.apply(field) + "::" + field.type()))
                + " >> 33)::BIGINT";
    }

    /** In a form that lets DuckDB skip the key's row groups by their statistics. */
    private static String allButHeaviestKey(Job job, DuckDb duckDb) throws SQLException {
        List<String> heaviest = duckDb.rows("SELECT %s FROM (%s) ORDER BY left_rows * right_rows DESC LIMIT 1"
                        .formatted(job.keyList(), job.keyCounts()))
                .get(0);
        return IntStream.range(0, heaviest.size())
                .mapToObj(index -> "%1$s <> '%2$s' OR %1$s IS NULL"
                        .formatted(job.keys().get(index), heaviest.get(index).replace("'", "''")))
                .collect(joining(" OR "));
    }
}
