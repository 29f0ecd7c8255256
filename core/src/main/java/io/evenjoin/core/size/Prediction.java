package io.evenjoin.core.size;

import io.evenjoin.core.report.Forecast;

/**
 * A forecast, and the size of its files.
 *
 * @param leastBytes the exactly counted products alone, at half the cheapest rate at which a block of them was written
 * @param estimatedBytes the likely size if the extra condition, if any, held for every pair
 */
public record Prediction(Forecast forecast, double leastBytes, double estimatedBytes) {}
