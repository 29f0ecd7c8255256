# The second version of Spark's file sources escaped two guards

**How it showed.** With an empty `spark.sql.sources.useV1SourceList`, false statistics dropped rows, and two reads of a folder that had changed got the rows of one.

**Cause.** [Both](bug-03-statistics-in-sparks-scan.md) [guards](bug-03-two-listings-share-a-shuffle.md) know only the first version.

**Fix.** `FirstVersionSources` already turned the inputs of our write into the first version. It now does so in every query, unless the mode is `never`.

**Test.** In `SparksOwnScanTest`: `norInTheSecondVersionOfSparksSources` and `twoListingsOfOneFolderShareNoShuffle`.

**Cost.** Only the second version can answer an aggregate from the footers, which is off by default and would believe any writer.

**Found by** looking for the same mistakes elsewhere.
