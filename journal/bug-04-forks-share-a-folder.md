# An integration test's JVM did not start, once in many runs

**Found by** a full run of CI. `TablesIT` never ran, and Maven said "The forked VM terminated without properly saying goodbye". The JVM had printed "Could not find or load main class ForkedBooter".

**Cause.** CI runs the unit tests and the integration tests of `cli` in two Mavens at once. Both kept their forks' start-up jars in `cli/target/surefire`, and each deletes that folder when it ends.
The unit tests ended in the same second in which that fork started. This may also be K90, a failure of CI that was never identified.

**Fix.** The integration tests have a folder of their own. The race has no test.
