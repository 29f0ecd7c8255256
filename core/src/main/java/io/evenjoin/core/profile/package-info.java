/**
 * What is known of the keys before any row moves: a {@link Profile} from a sample, for planning, and
 * {@link ExactKeyCounts}, for forecasts. Start at {@link KeySampler}.
 */
package io.evenjoin.core.profile;
