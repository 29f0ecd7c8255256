/**
 * A thin wrapper of an embedded DuckDB, for the generator and the verifier.
 */
package io.evenjoin.reference.duckdb;
