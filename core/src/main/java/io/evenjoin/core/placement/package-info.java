/**
 * Which worker may run a task. {@link LoadCap} is the rule by which a worker declines one, and {@link StagePlacement}
 * applies it. {@link Locality} says where it would best run, and {@link WorkerHistory} records the workers that a job
 * has had.
 */
package io.evenjoin.core.placement;
