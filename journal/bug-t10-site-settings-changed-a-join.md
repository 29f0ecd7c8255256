# T10: a site's settings changed the result of `join`

**How it showed.** With two lines of a `spark-defaults.conf`, a damaged file's rows were dropped, and a BIGINT key was compared with a FLOAT as a
float. The site's time zone changed expressions too.

**Cause.** The command took all of the site's SQL settings, and left both decisions to Spark.

**Fix.** No setting makes the command line's tables skip a file, and `KeyColumn` casts a float beside another number to a double, at any depth.
`join`, `explain` and a batch without statements leave out the site's `spark.sql` settings, except those for speed, for redaction, and for how old
files were written. `--conf` still gives any. A batch with statements needs the site's meaning of SQL, so its `join` lines
get a session of their own, and at such a site share no work.

**Test.** `BadInputTest.aDamagedFileIsNeverSkipped`, `UnusualInputsTest.aNumberBesideAFloatIsComparedAsADoubleWithoutAnsiModeToo` and
`LauncherIT.aSitesSqlSettingsDoNotChangeAJoin`, with `inABatchTheyHoldOnlyForTheStatements`.
`ChangedInputTest` chose Spark's reader by `ignoreCorruptFiles`, and now does so by one more setting.

**Cost.** A changed default: whoever relied on the site's time zone or ANSI mode for `join` must pass it with `--conf`.

**Found by** the review of 0.2.0.
