/**
 * The least time that a cluster's hardware needs for a join, and the table that puts a job's phases beside it. Start at
 * {@code LimitCommand}, which {@code harness/full-size} runs on the jars of the evenjoin under test.
 */
package io.evenjoin.harness.limit;
