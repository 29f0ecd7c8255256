# Verifying a result against DuckDB, without making the pairs

**Decision.** `verify` compares two fingerprints: the sum, over all rows, of a hash of the left part times a hash of the right
part. DuckDB computes one by reading every row of the result. It computes the other from the inputs, by joining groups of rows and
multiplying their sums.

## The problem

`verify` must compare a result of billions of rows with an independent join, as multisets of whole rows, on one machine. DuckDB
takes 21-24 s just to join and write the [`nightly`](../workloads/README.md) workload at scale 1, and could never enumerate the
108 billion pairs of `three-percent`.

## Options

| option | why not, or why |
| --- | --- |
| `EXCEPT ALL` both ways (not built) | It names the rows that differ. But it groups every result row, so memory and disk grow with the product. |
| A sum of row hashes on both sides (not built) | Memory is bounded, but the reference join still enumerates every pair. |
| **A sum of h(left part) x g(right part)** | Chosen. The reference aggregates each side into groups first, and multiplies their sums. |

A group is the rows that agree on the keys and on every column that the condition mentions. DuckDB's own join, with the whole ON
clause, then runs on the groups. So padding, semi joins and anti joins need no reasoning of ours.

We had planned sums modulo a large prime. Two 31-bit halves of one hash are simpler: a product fits in 64 bits, and DuckDB sums
those in 128, so no modulus is needed. A difference escapes both sums with a chance of about 2^-60.

## Weaknesses of DuckDB's hash

Each of these would have let a wrong row pass. A test alters one value of one row in each such way.

- `hash(0)` and `hash(0, 0)` are 0, and a factor of zero erases the other side. So our hash starts with a salt.
- 0.0 and -0.0 hash alike, and so do an empty list and null. So floats add their sign bit, and nested values and decimals of over
  18 digits are hashed as text.
- The last column is combined by XOR, so values that are swapped between rows can cancel. So the whole hash is hashed once more.

## Time windows

Under a condition on timestamps, the groups are single rows, and a hash join would test every pair of the hot key: 10^11 for
`attribution` at scale 1. So a key with over 10^8 pairs of groups is joined alone, under the condition only, and DuckDB then picks
its sorting inequality join by itself. On one machine, `verify` thus never parses the condition; [on workers it
does](verify-on-workers.md#a-time-window-over-a-giant-key). A condition without an inequality stays quadratic.

## What it costs

CPU time on a busy machine, single runs:

| result, by workload and scale | rows | CPU time |
| --- | --- | --- |
| `nightly` 1 | 612 M | 61 s (10 s of wall time) |
| `attribution` 1 | 22 M | 48 s |
| `three-percent` 0.15, not packed | 2.4 billion | 164 s |

That is 67 ns for each row. By extrapolation, `three-percent` at scale 1 should take two hours of CPU, or four minutes on 32 idle
cores.

We had meant to prove from its pages that a row group is a product, and to skip its rows. We decided against it. Such a check
would share the writer's idea of the format, whereas reading every row, as any reader does, shows that the files are ordinary
Parquet. A [packed result](packed.md) is checked from its chunks.

## What it does not check

Values are compared in a type that holds both the input's and the result's, so a widened type passes. The options are read, and
the columns named, by the same code as in `join`. A test checks both against rows written by hand.
