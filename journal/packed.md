# Packed results: store a chunk once, not once a tile

**The problem.** The first idea was to store each tile as its two chunks. But a chunk is in every tile of its row or
column. `FullScaleTest` runs the real planner for the 3% key on 40 and 12 billion rows and 400 workers:

| | rows shipped, times both tables | rows stored for the key |
| --- | --- | --- |
| each tile as two chunks (the flat plan's tiles) | 2.41 | 74.6 billion |
| each chunk once, where it was read | 1.00 | 1.56 billion |

Every left row of a key pairs with every right row, so no two chunks ever need to meet. They need only a common number.

**What stood in the way: the hash.** Keys are routed by 64 bits of hash, and tiles compare the real keys. Without tiles
nobody would, and two keys on one route would be stored as one product. Considered:

- Store the key, and let the reader join on it. The key may be computed or not selected, and a stranger without partners
  would still need its padding.
- A second hash. Unlikely to be wrong is not the promise.
- Chosen: the mappers compare each hot row with the first that they saw, and the driver compares the mappers. A route with
  two keys goes through ordinary tiles, each stored as its two chunks. That is exact, and slower only for that key.

So both designs are there, and the second is not only a fallback: it also packs keys of 2,000 x 2,000 rows, of which there
may be too many to give each a route. `ExactnessTest` runs both on keys that are made to collide.

**Conditions** between the sides are not packed. Keeping the condition for the reader would make the count, the padding
and `verify` quadratic again, and the format would need a language.

**A plain reader must not take a part for the whole.** Hiding the files is not enough: Spark, given a schema, reads a
folder of hidden files as a table of no rows. An ending alone is not either, since Spark ignores endings. Hence both, and
one visible file that is not Parquet, whose name is the error message.

**Reading it in Spark** is a join of the chunks on our own operator. A reader of pairs of files would need no shuffle, but
would fix its tasks before the filters have been applied; this way what is left is cut evenly, and a time window in the
filter becomes a band join.

**A wrong guess.** The full-size test first asked for a load ratio of 1.25, as for the flat plan, and got 1.34. Its workers
differ twofold in speed. In the flat plan the products, which never move, dwarf the rows that fast workers take over; here
nothing does. Loosening the test to 1.6 was the second mistake: [placement](placement.md#one-stand-in) could do better at no
cost. It is 1.23 now, and the test asks for 1.25 again. The worst of 240 random small jobs went from 1.79 to 1.53.
