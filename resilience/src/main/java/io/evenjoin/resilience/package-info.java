/**
 * An optional Spark plugin that makes any job recover from failing machines in seconds. The join does not depend on it.
 * Start at {@link io.evenjoin.resilience.ResiliencePlugin}; {@link io.evenjoin.resilience.FaultSettings} turns
 * everything on.
 */
package io.evenjoin.resilience;
