# Who pads a row that is in many tiles

**The problem.** A left row of a hot key is in one tile for each right chunk. If every tile padded what it failed to
match, the row would be padded up to that many times; if none did, never.

**Options**, weighed on paper.

1. *The paper's argument:* a key that is hot on both sides exists on both, so its rows never need padding. It fails three
   ways: under any extra condition, with a stale or lying profile, and when two keys share the 64-bit hash that we route by.
2. *Exact counts for plain joins, bitmaps under a condition.* Two mechanisms, and the first is still wrong under a hash
   collision, unless mappers compare whole keys.
3. *Never cut the side opposite a preserved one.* Impossible for a full join.
4. *One tile matches its chunk against all the other side's chunks again.* It evaluates the whole product twice.
5. *Always bitmaps.* Chosen.

**How it works.** A row is named by its parcel and its position there, which every tile that fetches it agrees on. A tile
that shares a side returns that side's matched rows as one Roaring bitmap a parcel. The driver ORs those of the *winning*
attempts, and gives each parcel that still has unmatched rows to one padding task, on the worker that holds it. Semi and
anti joins are the same, emitting the matched or the unmatched rows.

Without a condition every bitmap is one run and every parcel is fully matched, so there is no padding stage: the
paper's shortcut comes out as a measured fact instead of an assumption. Buckets, and the hot side of a broadcast, are in
one tile only and pad on the spot.

**Positions must survive a rerun.** Blocks end where the rows and the plan say, never where memory happens to run out,
and each carries a fingerprint of its bytes. A tile adds up the fingerprints that it received and compares them with the
mappers' first reports, so a rerun that routed other rows, or a hot key's rows in another order, is `INPUT_CHANGED` and
not a wrong answer. Buckets of unordered input compare only their keys, since nothing there depends on position.

**A condition on one side** is one more key part, true or null. A row that fails it is a null key, and needs no code.

**What it costs.** The driver holds one bit for each hot row under a condition: 150 MB for 3% of 40 billion.
