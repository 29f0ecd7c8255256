/**
 * Writes a packed result, which stores each product as its two sides. Start at
 * {@link io.evenjoin.storage.packed.PackedWriter}; docs/packed.md specifies the format.
 */
package io.evenjoin.storage.packed;
