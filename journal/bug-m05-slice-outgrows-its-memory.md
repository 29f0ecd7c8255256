# M5: a slice outgrew its memory while it was loaded

**How it showed.** 12 million rows with null keys exhausted a heap of 2 or 3 GB on one core.

**Cause.** The slice's text grew by a quarter at a time, and each copy needed the old array beside the new.

**Fix.** A slice of over an eighth of the working memory is measured first, and each column is allocated once.

**Test.** `SpillableBufferTest`.

**Cost.** Such a slice is deserialised twice, and read twice if it was spilled.

**Found by** the review of 0.2.0.
