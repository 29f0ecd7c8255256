/**
 * Divides a write's keys into waves that fit on the workers' disks, and runs them. Start at {@code WavePlanner}.
 */
package io.evenjoin.spark.execution.wave;
