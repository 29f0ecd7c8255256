# The rerun of an overwrite applied its change twice if `applyInPandas` read the folder

**How it showed.** A function given to `applyInPandas` read the folder with pyarrow, and the statement added 1 to its rows. After an interrupted commit, the rerun added 1 again to the partitions that were already new.

**Cause.** `OwnInput` [knew the functions that map whole partitions](bug-new-own-input-under-another-name.md), but not those that map groups.

**Fix.** It also knows `mapGroups`, `flatMapGroups`, `applyInPandas` and `applyInArrow`, and their forms for cogroups. Such a rerun asks. Functions with a state are still taken for ordinary UDFs.

**Test.** `HiddenOwnInputTest.soDoesOneWithAFunctionOverGroups`, which has `flatMapGroups`. No test has the forms of Python.

**Cost.** After an interrupted commit, the rerun of an overwrite of partitions with such a function asks, even if the function reads nothing.

**Found by** an independent test.
