/**
 * The failure detector: heartbeats, TCP probes between executors, and the rule that tells which end of a link is at
 * fault.
 */
package io.evenjoin.resilience.detector;
