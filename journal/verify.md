# Verifying a result

**The problem.** `verify` must hold a result of billions of rows against an independent join, as multisets of whole rows,
on one machine. DuckDB takes 21-24 s just to join and write `nightly` 1, and could never enumerate the 108 billion pairs of
`three-percent`.

## The options

| option | why not, or why |
| --- | --- |
| `EXCEPT ALL` both ways (not built) | names the rows that differ, but groups every result row: memory and disk grow with the product |
| A sum of row hashes on both sides (not built) | bounded memory, but the reference still enumerates every pair |
| **A sum of h(left part) x g(right part)** | the reference folds each side into groups first, and multiplies their sums |

A group is the rows that agree on the keys and on every column that the condition mentions. DuckDB's own join, with the
whole ON clause, then runs on the groups, so padding, semi and anti joins need no reasoning of ours.

The design asked for sums modulo a large prime. Two 31-bit halves of one hash are simpler: a product fits 64 bits and
DuckDB sums those in 128, so there is no modulus at all, and a difference escapes both with a chance of about 2^-60.

## What DuckDB's hash gets wrong

Each of these would have let a wrong row pass. `VerifyCommandTest` alters one value of one row in each such way.

- `hash(0)` and `hash(0, 0)` are 0, and a zero factor erases the other side. The hash starts with a salt.
- 0.0 and -0.0 hash alike, and so do an empty list and null. Floats add their sign bit; nested values and decimals of over
  18 digits are hashed as text.
- The last column is combined by XOR, so values swapped between rows can cancel. The whole is hashed once more.

## Time windows

Under a condition on timestamps, groups are single rows, and a hash join would test every pair of the hot key: 10^11 for
`attribution` 1. A key with over 10^8 pairs of groups is therefore joined alone, under the condition only, and DuckDB then
picks its sorting inequality join by itself. One machine parses no condition; [workers do](verify-on-workers.md). One without an inequality stays quadratic.

## What it costs

CPU time on a loaded machine, single runs:

| result | rows | CPU time |
| --- | --- | --- |
| `nightly` 1 | 612 M | 61 s (10 s of wall time) |
| `attribution` 1 | 22 M | 48 s |
| `three-percent` 0.15, plain | 2.4 billion | 164 s |

That is 67 ns for each plain row, so `three-percent` 1 should take two hours of CPU, or four minutes on 32 idle cores. This
is an extrapolation. We had meant to prove from the pages that a row group is a product, and to skip its rows. It was not
worth it: such a check would share the writer's idea of the format, and reading every row as any reader does is what shows
that the files are ordinary Parquet. A packed result is checked from its chunks.

## What it does not check

Values are compared in a type that holds both the input's and the result's, so a widened type passes. The options are
read, and the columns named, by the same code as in `join`; `JoinCommandTest` holds both against rows written by hand.
