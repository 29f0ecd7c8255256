/**
 * What the driver sends to a worker, and how large it may be. A {@link Task} is a list of {@link WorkUnit}s with its
 * {@link TaskCost}; {@link TaskLimits} bounds it. Start at {@link WorkUnit}.
 */
package io.evenjoin.core.task;
