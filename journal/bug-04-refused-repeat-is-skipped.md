# The retry of a refused job skipped the refused statement

**Found by** an independent reading of the record of a run.

**How it showed.** A job applied `v + 1` twice, and was refused at the second. Its retry succeeded, with the change applied once. An append of its own table did the same.

**Cause.** A repeat was compared with the inputs that its session had seen. In a retry, nothing changes those.

**Fix.** It is compared with the recorded inputs too.

**Test.** `RetriedJobTest.everyTryStopsAtTheRepeatOfAWriteThatReadsItsTarget`.

**Cost.** A retry that repeats a skipped append within its session asks if the inputs have changed since the first try.
