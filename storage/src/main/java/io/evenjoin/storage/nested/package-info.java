/**
 * The form in which a nested column travels from the reader to the writer: as ordinary columns, so that the shuffle and
 * the join need not know of it.
 *
 * <pre>
 *   place               {'DE', [5, 7]}    {null, []}    null
 *
 *   place.country           'DE'            null        null      a leaf outside any list is a column of its values
 *   place.zones[]       0/4:5  1/4:7        0/2         0/0       one within a list has each row's entries as bytes
 *   place is present         1               1           0        tells what a null of the first kind stands for
 * </pre>
 *
 * {@link io.evenjoin.storage.nested.LeafPath} names such a column, and {@link io.evenjoin.storage.nested.EntryFormat}
 * lays out the bytes.
 */
package io.evenjoin.storage.nested;
