/**
 * Which worker may run a task. {@link LoadCap} is the rule by which a worker declines one, and {@link StagePlacement}
 * applies it. {@link Locality} says where it would best run, {@link WorkerHistory} records the workers that a job
 * has had, and {@link WorkerPool} says which of them a task may wait for.
 */
package io.evenjoin.core.placement;
