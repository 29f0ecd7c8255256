# Packed (factorised) results: store each row of a giant key once

**Decision.** With `--packed`, a giant key's product is stored as its two sides. Each chunk is written once, where it was read,
under a number that it shares with the other side. Smaller products, and keys whose hashes collide, are stored as the two chunks
of each tile.

## The problem

The first idea was to store each tile as its two chunks. But a chunk is in every tile of its row or column of the grid, so it
would be stored many times. A simulation runs the real planner for one key on 3% of 40 and 12 billion rows, on 400 workers:

| | rows shipped, as a multiple of both tables | rows stored for the key |
| --- | --- | --- |
| each tile of the ordinary plan as two chunks | 2.41 | 74.6 billion |
| **each chunk once, where it was read** | 1.00 | 1.56 billion |

Every left row of a key pairs with every right row, so no two chunks ever need to meet. They need only a common product number.

## Hash collisions

Keys are routed by a hash of 64 bits, and it is the tiles that compare the real keys. Without tiles nothing would compare them,
and two keys with one hash would be stored as one product.

| option | |
| --- | --- |
| Store the key, and let the reader join on it | The key may be computed, or not selected. And a colliding row without partners would still need its padding. |
| Add a second hash | That makes a wrong result unlikely, but we promise an exact one. |
| **Compare the keys while routing** | Chosen. A map task compares each hot row's key with the first that it saw, and the driver compares the map tasks. A hash with two keys goes through ordinary tiles, each stored as its two chunks. That is exact, and slower only for that key. |

So both layouts exist. Storing tiles is not only a fallback: it also serves keys of 2,000 x 2,000 rows, of which there may be too
many to give each its own shuffle partitions. The exactness test runs both layouts on keys that are made to collide.

## Smaller choices

**A join with a condition between the sides is not packed.** Keeping the condition for the reader would make the row count, the
padding and `verify` quadratic again, and the format would need an expression language.

**A plain Parquet reader must fail, and not take a part for the whole.** Hiding the files is not enough: given a schema, Spark
reads a folder of hidden files as a table of no rows. Another file extension is not enough either, since Spark ignores extensions.
So we do both, and add one visible file that is not Parquet, whose name is the error message.

**Spark reads a packed result by joining its chunks on our own operator.** A reader of pairs of files would need no shuffle, but
it would fix its tasks before the filters have been applied. With a join, the rows that are left are cut evenly, and a time window
in the filter becomes a [band join](band-join.md).

## Wrong guesses

The simulation at full size first asked for a load ratio (the busiest worker's load over the average) of 1.25, as for the ordinary
plan, and got 1.34. Its workers differ twofold in speed. In the ordinary plan the products, which never moved to another worker,
dwarf the rows that fast workers take over. In a packed plan there are no products to do that.

Loosening the test to 1.6 was the second mistake, because [the placement](placement.md#one-fallback-worker-not-three) could do
better at no cost. With that change the ratio was 1.23, and the test asks for 1.25 again. The worst of 240 random small jobs went
from 1.79 to 1.53.
