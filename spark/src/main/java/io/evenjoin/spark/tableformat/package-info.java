/** What Iceberg and Delta share in Spark SQL: our write of a table's data files. Start at {@code TableFiles}. */
package io.evenjoin.spark.tableformat;
