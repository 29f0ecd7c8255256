/**
 * Runs the real planner on simulated workers, without Spark. {@code MemoryCluster} also runs the real mappers and
 * kernels, on small tables; {@code CountingCluster} moves only counts, for billions of rows. Start at
 * {@code ExactnessTest}.
 */
package io.evenjoin.core.simulation;
