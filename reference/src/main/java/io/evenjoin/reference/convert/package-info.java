/** Copies CSV, JSON and ORC inputs as Parquet for the reference join, without Spark's readers. */
package io.evenjoin.reference.convert;
