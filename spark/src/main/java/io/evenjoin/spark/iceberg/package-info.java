/**
 * Iceberg tables in Spark SQL. These classes are loaded only once a plan has shown that the session has Iceberg.
 */
package io.evenjoin.spark.iceberg;
