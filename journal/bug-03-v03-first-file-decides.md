# `verify` converted all files by the first one's schema

**Found by** an independent test of Parquet files and of `verify`.

**How it showed.** A struct with a timestamp lost the field that later files had added. Two spellings of a name such as `größe` became two columns. A legacy list of one-field structs failed.

**Cause.** All files were read in one call, and mended afterwards.

**Fix.** Files of one `FileShape` are read together, and `SparkReading` converts each group by its own footer. The groups are then united under the job's rule for names.

**Test.** Four cases of `ExactResultsTest`.

**Cost.** The footers of a result are read once more.
