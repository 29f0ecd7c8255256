/**
 * Keys first: learning from the keys alone which rows have no partner, so that those are never shuffled.
 *
 * <pre>
 *                                   +--> a KeyFilter of all of them, for every worker --+
 *   key columns --> EntryLister --> |                                                   +--> PartnerTest --> rows to route
 *                                   +--> PartnerBits, for the task that listed them ----+         |
 *                                                                                            UnroutedRows
 * </pre>
 *
 * An <i>entry</i> is the hash of a row's key or, under a window, of its key and a cell of time. Two rows that match
 * have an entry in common. A test may keep a row that has no partner, but never rejects one that has.
 */
package io.evenjoin.core.filter;
