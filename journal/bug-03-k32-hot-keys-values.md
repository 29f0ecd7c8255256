# K32: the values of hot keys reached the event log and the manifest

**How it showed.** By default, the five heaviest keys, such as device ids, were in the labels of the SQL tab's metrics, and all hot keys in the manifest.
A history server has readers who may not read the tables. So has a result that leaves the key out, or only counts.

**Fix.** `spark.evenjoin.shownKeys` is now 0 by default. The tab and `report` still give each hot key's rank, rows and path. `explain` gives the values, to somebody who can read the inputs.

**The option that was dropped.** The manifest could keep a value if the result has it too. That depends on the columns, the kind of join and every later filter, so it would have been a guess.

**Cost.** `report` shows values only if the job asked for them.

**What is left.** The refusal of a result that is too large names the heaviest keys, and Spark logs the error of a failed statement.

**Tests.** `PrivateResultTest.byDefaultTheManifestHasNoKeyAndNoConstant` and `StrategyTest.theSqlTabShowsWhatTheJoinDid` replace tests that asserted the opposite.

**Found by** a reading of the manual.
