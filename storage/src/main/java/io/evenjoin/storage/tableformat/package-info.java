/**
 * Data files for a table format, such as Iceberg or Delta, whose own library commits them. Start at {@link JobFiles}.
 */
package io.evenjoin.storage.tableformat;
