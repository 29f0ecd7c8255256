/**
 * Generates the tables of a workload from its DuckDB script, on one machine or on a cluster. Start at {@code Workload}.
 */
package io.evenjoin.reference.generate;
