/**
 * Keys: their seeded hash function, and the hash table that groups rows by key. Start at {@link KeyGroups} for the
 * table and at {@link KeyHash} for the function.
 */
package io.evenjoin.core.key;
