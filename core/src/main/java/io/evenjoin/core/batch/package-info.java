/**
 * Rows in memory, as columns of primitive arrays, and their serialised form. Start at {@link Batch} and {@link Column},
 * and for the serialised form at {@link RowFormat}.
 * {@link Side}, {@link Both} and {@link Volume} are small values that all of the engine uses.
 */
package io.evenjoin.core.batch;
