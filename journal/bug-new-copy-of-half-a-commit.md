# `cluster get` copied part of a commit, and the copy passed for whole

**How it showed.** A batch was killed in the commit of an append of 20,000 rows to `/t/day=0`. `cluster get /t/day=0` then succeeded with 861 of them, and `join` took the copy for whole.

**Cause.** `AtomicCopy` took a bare listing. The commit's record lies in the table's folder, so a partition's copy lost it.

**Fix.** `put` and `get` list their source as `join` lists an input: they put back what is set aside, wait for a commit that runs, and fail with `INCOMPLETE_INPUT` at one that was interrupted.
In safe mode nothing can be mended, and `get` is how files are rescued from an old disk. So there it copies any folder but a partition as it is, with the records.

**Test.** `WholeListingTest.soIsItsCopy`.

**Cost.** The source is listed up to three times. A copy of many tables fails if one has an interrupted commit, and the error names it.

**Found by** an independent test of the operator's tools.
