package io.evenjoin.core.size;

import io.evenjoin.core.report.DiskForecast;
import io.evenjoin.core.report.Forecast;
import io.evenjoin.core.report.KeysFirstReport;
import java.math.BigInteger;

/**
 * A forecast from the keys, refined by samples of whole rows.
 *
 * @param testsEveryPair whether the join has a condition that no band narrows
 * @param leastRows the rows that are certain or, under a condition, that the sample proves but for a chance of one in a
 *     billion
 * @param leastBytes the bytes of the large products among those rows, at half the lowest rate of any tile sample
 */
public record SizeForecast(
        Forecast forecast,
        boolean testsEveryPair,
        BigInteger leastRows,
        BigInteger estimatedRows,
        double leastBytes,
        double estimatedBytes,
        KeysFirstReport keysFirst,
        DiskForecast disks) {
    public SizeForecast(
            Forecast forecast,
            boolean testsEveryPair,
            BigInteger leastRows,
            BigInteger estimatedRows,
            double leastBytes,
            double estimatedBytes) {
        this(
                forecast,
                testsEveryPair,
                leastRows,
                estimatedRows,
                leastBytes,
                estimatedBytes,
                KeysFirstReport.NONE,
                DiskForecast.NONE);
    }

    public SizeForecast with(KeysFirstReport estimate) {
        return new SizeForecast(
                forecast, testsEveryPair, leastRows, estimatedRows, leastBytes, estimatedBytes, estimate, disks);
    }

    public SizeForecast with(DiskForecast estimate) {
        return new SizeForecast(
                forecast, testsEveryPair, leastRows, estimatedRows, leastBytes, estimatedBytes, keysFirst, estimate);
    }
}
