/**
 * Draws the jobs and faults of a run from its seed. Start at {@code Schedule}, or at {@code SqlSchedule} for
 * statements.
 */
package io.evenjoin.harness.faults.schedule;
