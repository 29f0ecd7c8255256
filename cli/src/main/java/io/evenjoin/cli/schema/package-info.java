/** Merges the schemas of a table's files, and refuses a query that reads a column for which that fails. */
package io.evenjoin.cli.schema;
