/**
 * Which worker runs which task. {@link Placement} gives each task of a stage a preferred worker so that the load is
 * even, and {@link LoadCap} limits what a fast worker may take over from the others. Start at {@link LoadCap}.
 */
package io.evenjoin.core.placement;
