# Outer joins: which task pads an unmatched row of a split key

**Decision.** Every tile reports the rows that it matched, as bitmaps. The driver ORs them, and gives each shuffle block that
still has unmatched rows to exactly one padding task. Outer, semi and anti joins all work this way, with or without a condition.

**Since 0.1.** A side whose rows come in no fixed order is [sorted first](repeatable-sides.md), and the rerun check below covers
every row. [Errors in a condition](errors-in-conditions.md) have their own entry.

## The problem

An outer join pads a row that matched nothing with nulls, once. But a left row of a hot key is in one tile for each right chunk.
If every tile padded the rows that it failed to match, the row would be padded up to that many times. If no tile did, it would
never be padded.

## Options

Only the last was built.

1. *Never pad a key that is hot on both sides,* as the [tree join paper](https://arxiv.org/abs/2209.08475) argues: the key exists
   on both sides, so all its rows match. That fails in three ways: under any extra condition, when the sample is stale or wrong,
   and when two keys share the 64-bit hash by which we route.
2. *Exact counts for plain joins, and bitmaps under a condition.* That is two mechanisms. The first is still wrong under a hash
   collision, unless the map tasks compare whole keys.
3. *Never cut the side opposite a preserved side.* That is impossible for a full join.
4. *Let one tile match its chunk against all the other side's chunks again.* That evaluates the whole product twice.
5. **Always use bitmaps.**

## How it works

A row is identified by its shuffle block and its position in it, on which all tiles that fetch it agree. A tile that shares a side
with other tiles returns that side's matched rows, as one Roaring bitmap for each block. The driver ORs the bitmaps of the
*winning* task attempts. Each block that still has unmatched rows goes to one padding task, on the worker that has the block. Semi
and anti joins are the same, and emit the matched or the unmatched rows.

Without a condition, every bitmap is one run and every block is fully matched, so there is no padding stage. The paper's shortcut
is thus observed, and not assumed. Cold keys, and the hot side of a broadcast, are in one tile only, which pads them at once.

**Positions must survive a rerun.** The frames inside a block end where the rows and the plan say, never where memory happens to
run out, and each frame carries a checksum of its bytes. A tile adds up the checksums that it received, and compares them with
what the map tasks first reported. So a rerun that routed other rows, or a hot key's rows in another order, gives an error (in
0.1, `INPUT_CHANGED`) and not a wrong answer. For cold keys of unordered input, 0.1 compared only the keys, since nothing there
depends on position.

**A condition on one side only** becomes one more key column, which is true or null. A row that fails the condition then has a
null key, and needs no code of its own.

## What it costs

Under a condition, the driver holds one bit for each hot row: 150 MB for 3% of 40 billion rows.
