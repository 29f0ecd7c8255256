/**
 * A join of the command line as the manifest records it: its kind, keys, condition and columns. The command line writes
 * it, and the reference reads it back. Start at {@code JoinDefinition}.
 */
package io.evenjoin.storage.definition;
