package io.evenjoin.core.size;

import io.evenjoin.core.report.Forecast;
import java.math.BigInteger;

/**
 * A forecast from the keys, and what a sample of whole rows adds to it.
 *
 * @param leastRows those that are certain and, under a condition, those that the sample proves but for a chance of one
 *     in a billion
 * @param leastBytes the large products among those rows, at half the cheapest rate at which a block of them was written
 */
public record SizeForecast(
        Forecast forecast, BigInteger leastRows, BigInteger estimatedRows, double leastBytes, double estimatedBytes) {}
