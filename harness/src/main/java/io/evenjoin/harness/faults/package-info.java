/** The fault harness: it runs a schedule of jobs and faults, and records a history. Start at {@code ScheduleRunner}. */
package io.evenjoin.harness.faults;
