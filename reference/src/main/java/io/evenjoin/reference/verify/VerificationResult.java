package io.evenjoin.reference.verify;

import java.math.BigInteger;
import java.util.List;

/** @param discrepancies whole sentences; none if the result is exactly the true one */
public record VerificationResult(BigInteger rows, BigInteger expectedRows, List<String> discrepancies) {
    public boolean isExact() {
        return discrepancies.isEmpty();
    }
}
