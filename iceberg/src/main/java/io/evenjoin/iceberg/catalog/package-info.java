/**
 * What reading and writing Iceberg tables share: the catalog, type conversion and file access. Start at
 * {@link io.evenjoin.iceberg.catalog.Tables}.
 */
package io.evenjoin.iceberg.catalog;
