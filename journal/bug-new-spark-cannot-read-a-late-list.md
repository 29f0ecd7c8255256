# Spark could not read a result's list whose first value came late

**How it showed.** Spark's vectorized reader failed with `ArrayIndexOutOfBoundsException` on one of about 900 random results. pyarrow, DuckDB and Polars read the right rows from it.

**Cause.** A chunk gets its encoding when its first value arrives, and the pages before that were `PLAIN`. So a dictionary could begin after plain pages without values.
Spark grows a batch's vector of dictionary ids by the entries of dictionary pages alone, but places the ids after the entries of all pages. A flat column always fits, since it has one entry for each row. A list does not.

| option | outcome |
| --- | --- |
| No dictionary after such a page | Not built. The padded side of an outer join would often lose its dictionaries. |
| A dictionary's encoding for every page without values | Not built. A chunk that gets no value, or another encoding, would need an empty dictionary. |
| **Encode a list's pages in both ways until its first value** | Chosen. Each has a few bytes. |

**Test.** `ResultFilesTest.listsWhoseFirstValueComesLate`.
