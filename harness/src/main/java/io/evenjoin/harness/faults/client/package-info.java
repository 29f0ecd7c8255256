/** The clients and readers of the cluster under test, and the true results from DuckDB. Start at {@code Client}. */
package io.evenjoin.harness.faults.client;
