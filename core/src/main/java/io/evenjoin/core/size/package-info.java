/**
 * Predicts the rows and bytes of a result from samples, and refuses one that is certain to be too large. Start at
 * {@link ResultSizeEstimator} for the prediction and at {@link ResultLimit} for the refusal.
 */
package io.evenjoin.core.size;
