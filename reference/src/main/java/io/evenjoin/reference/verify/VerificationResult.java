package io.evenjoin.reference.verify;

import io.evenjoin.core.report.Units;
import io.evenjoin.storage.commit.Manifest;
import io.evenjoin.storage.parquet.DataFile;
import io.evenjoin.storage.table.TableFiles;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The outcome of comparing a result with the reference.
 *
 * @param discrepancies one sentence for each difference; none if the result is exact
 * @param range the keys whose rows were compared
 */
public record VerificationResult(BigInteger rows, BigInteger expectedRows, List<String> discrepancies, KeyRange range) {
    /**
     * Compares the two fingerprints, and the result's rows and files with its manifest.
     *
     * @param changedInputs sentences that would explain a mismatch, and are shown only with one
     */
    static VerificationResult of(
            Manifest manifest,
            Stream<TableFiles> tables,
            Fingerprint found,
            Fingerprint expected,
            List<String> changedInputs,
            KeyRange range) {
        List<String> discrepancies = new ArrayList<>();
        if (!found.rows().equals(expected.rows())) {
            discrepancies.add("The result has %s rows, and DuckDB's join has %s."
                    .formatted(Units.count(found.rows()), Units.count(expected.rows())));
        } else if (!found.equals(expected)) {
            discrepancies.add("The result has the right number of rows, but not the rows of DuckDB's join.");
        }
        if (!discrepancies.isEmpty()) {
            discrepancies.addAll(changedInputs);
        }
        if (range.isAll() && !found.rows().equals(manifest.rows())) {
            discrepancies.add("The manifest promises " + Units.count(manifest.rows()) + " rows.");
        }
        Set<String> listed = manifest.files().stream().map(DataFile::name).collect(Collectors.toSet());
        Set<String> present = tables.flatMap(table -> table.files().stream())
                .map(file -> file.getPath().getName())
                .collect(Collectors.toSet());
        if (!present.equals(listed)) {
            discrepancies.add("The folder's files are not those that the manifest lists.");
        }
        return new VerificationResult(found.rows(), expected.rows(), discrepancies, range);
    }

    public boolean isExact() {
        return discrepancies.isEmpty();
    }
}
