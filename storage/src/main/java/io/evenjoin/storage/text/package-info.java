/** Reads the small local files that people type: batches, properties and SQL scripts. */
package io.evenjoin.storage.text;
