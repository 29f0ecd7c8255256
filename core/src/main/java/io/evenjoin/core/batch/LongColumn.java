package io.evenjoin.core.batch;

/**
 * Values of at most 64 bits, sign-extended: booleans as 0 or 1, integers, dates, times, the unscaled value of decimals
 * of up to 18 digits, and the raw bits of floats and doubles.
 */
public record LongColumn(long[] values, boolean[] nulls) implements Column {}
