/**
 * A coordinator's durable metadata, and how it catches up with the other coordinators at each
 * start. Start at {@link CatchUp}.
 */
package io.evenjoin.cluster.store;
