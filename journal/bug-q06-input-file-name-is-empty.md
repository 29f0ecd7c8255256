# Q6: `input_file_name()` over the join was empty

**How it showed.** After a left join of a Parquet table with a small local one, every row had an empty file name, and a filter on the name kept none
of 625,000 rows.

**Cause.** The function reports the file that its task is reading. Spark's broadcast join streams the scan, so that is the row's own file. Our join's
tasks read no file as far as Spark knows.

**Fix.** `TagInputFileReads` tags all that is under `input_file_name`, `input_file_block_start` or `input_file_block_length`. Such a join stays
Spark's in every mode, and the plan says why. A side that calls them below the join is not affected.

**Test.** `UnusualQueriesTest.aJoinUnderAFunctionOfTheInputFileIsSparks`, and `aSideMayAskForItsInputFile` for the join that stays ours.

**Cost.** Such a join and its write are Spark's. Calling the function before the join keeps them ours.

**Found by** the review of 0.2.0.
