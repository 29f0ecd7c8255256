package io.evenjoin.cli.verify;

import io.evenjoin.cli.console.JsonSummary;
import io.evenjoin.core.error.EvenJoinException;
import io.evenjoin.core.report.Units;
import io.evenjoin.reference.verify.VerificationResult;
import java.util.Comparator;

/** What {@code verify} says of one result. */
record Verdict(String status, int exitCode, String sentence, JsonSummary json) {
    private static final int MISMATCH = 1;

    /** Orders verdicts from best to worst. A wrong result is worse than one that could not be checked. */
    static final Comparator<Verdict> BY_SEVERITY = Comparator.comparing(
                    (Verdict verdict) -> verdict.exitCode() == MISMATCH)
            .thenComparingInt(Verdict::exitCode);

    static Verdict of(String folder, VerificationResult result) {
        String status = result.isExact() ? "verified" : "mismatch";
        String scope = result.range().isAll() ? "" : " Only the key range " + result.range() + " was compared.";
        return new Verdict(
                status,
                result.isExact() ? 0 : MISMATCH,
                result.isExact()
                        ? "Verified: all " + Units.count(result.rows()) + " rows are exactly those of DuckDB's join."
                                + scope
                        : "MISMATCH. " + String.join(" ", result.discrepancies()) + scope,
                JsonSummary.withStatus(status)
                        .with("rows", result.rows())
                        .with("expected_rows", result.expectedRows())
                        .with("discrepancies", result.discrepancies())
                        .with("key_range", result.range().toString())
                        .with("out", folder));
    }

    static Verdict of(String folder, EvenJoinException error) {
        return new Verdict(
                "failed",
                error.code().kind().exitCode(),
                "FAILED. " + error.problem() + " " + error.remedy(),
                JsonSummary.of(error).with("out", folder));
    }
}
