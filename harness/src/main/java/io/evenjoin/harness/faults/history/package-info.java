/** The record of a run: one line of JSON for each job, read and fault. Start at {@code Event}. */
package io.evenjoin.harness.faults.history;
