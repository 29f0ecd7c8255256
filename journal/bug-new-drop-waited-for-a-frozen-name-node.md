# A batch's `DROP TABLE` waited for a frozen name node without an error

**How it showed.** The only coordinator was frozen during a batch. A write failed after 60 s, as it should. A `DROP TABLE` and an `MSCK REPAIR TABLE` were still waiting 22 minutes later, when the batch was killed.

**Cause.** Only writes had a `FileSystemCheck`. The search for files that are set aside passes over each call that fails, so it waits for many time-outs of HDFS's client in turn.

**Fix.** A statement that only changes the catalog has that check too, on its table's folder.

**Test.** `DeadNameNodeTest`.

**Cost.** None. As after the loss of most workers, a change that is given up may still be made. The next run settles that.

**Found by** reading the code.
