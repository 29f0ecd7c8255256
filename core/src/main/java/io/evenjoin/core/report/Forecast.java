package io.evenjoin.core.report;

import java.math.BigInteger;
import java.util.List;

/**
 * What a join would do, from its keys alone.
 *
 * @param hotKeys heaviest first, with exact counts
 * @param pairs the estimated pairs of rows with equal keys
 * @param leastRows the result has at least this many rows, for certain
 * @param estimatedRows the likely number of result rows if the extra condition, if any, held for every pair
 */
public record Forecast(
        long leftRows,
        long rightRows,
        long leftNullKeys,
        long rightNullKeys,
        List<HotKey> hotKeys,
        int buckets,
        int workers,
        BigInteger pairs,
        BigInteger leastRows,
        BigInteger estimatedRows) {}
