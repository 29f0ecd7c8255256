package io.evenjoin.reference.verify;

import java.math.BigInteger;
import java.util.List;

/**
 * The outcome of comparing a result with the reference.
 *
 * @param discrepancies one sentence for each difference; none if the result is exact
 */
public record VerificationResult(BigInteger rows, BigInteger expectedRows, List<String> discrepancies) {
    public boolean isExact() {
        return discrepancies.isEmpty();
    }
}
